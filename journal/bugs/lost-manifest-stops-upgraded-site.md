# A site that can't tell which hosts use its packs frees nothing while one snapshot's file list is lost at every site.

**Kind:** hang

**Found by:** A model that wrote none of the code, reading [the fix for other sites](lost-manifest-stops-collection.md).

**Showed as:** A site with data of the first release was rolled back to copies from different moments. `gc` then freed none of another host's forgotten 40 MB, and named a damaged snapshot.

**Cause:** The snapshot may become whole again from the remains of its packs, so its chunks must stay. Only its manifest and the pack table's rows of users say where those are. The first is lost, and the second can't tell in these cases:

- The site has packs from before it tracked their users, or has lost one that counted as used by all.
- The host has a snapshot that was listed on another host's base, or lost a pack under an earlier release.
- Remains have been abandoned since the host lost a pack.

**Why it is not fixed:** In the last two cases, any chunk that the site held when the snapshot was hidden may be one that only the lost list names. Two sites that differ only in the lost bytes look the same, so no rule can free such a chunk at one and keep it at the other.
The first case, which the script shows, may have a fix. It would need a record of every loss since tracking began, because a loss can leave a chunk's only copy in another host's pack. No release has kept one.
Packs written after the loss could be freed in all three cases, behind a new mark in the log. That was not built, and would not help a full site, which writes none.

**How to avoid it:** Forget the snapshot that `gc` names, or back up its files again.

**Test:** `test/known/record/lost-manifest-stops-upgraded-site.py`
