# While one snapshot's file list is lost at every site, a site frees none of the packs whose users it can't tell.

**Kind:** hang

**Found by:** A model that wrote none of the code, reading [the fix for other sites](lost-manifest-stops-collection.md).

**Showed as:** A site with data of the first release was rolled back to copies from different moments. `gc` then freed none of another host's forgotten 40 MB, and named a damaged snapshot.

**Cause:** The snapshot may become whole again from the remains of its packs, so its chunks must stay. Only its manifest and the pack table's rows of users say where those are. The first is lost, and the second can't always tell.

**Fixed in part:** One pack with unknown users, from the first release or after a loss, used to make a site free nothing in this state, for good. Now the leader makes a fresh start (`verify.retrace`) once no snapshot is hidden for damage or awaits an audit.
All present packs then count as used by every host, and later ones can be freed. The script's first form, which wrote the 40 MB after the upgrade, says RIGHT. So does `TestALossOfUnknownUsersStopsCollectionOnlyUntilItHasHealed`.

The leader then surveys the packs from before the fresh start (`verify/survey.go`). It looks up the chunks of every listed snapshot and records their users, after which those packs can be freed too, and a loss is audited for their users alone.
A host is surveyed again if one of its packs is condemned or lost meanwhile, and the loss of a pack with unknown users voids the whole survey. The script's second form, in which the file lists were lost after the upgrade, says RIGHT.
So do `TestOldPacksAreFreedBesideALostManifestOnceTheirUsersAreKnown` and `TestASurveyIsVoidedByWhatItCannotFollow`.
That costs three new commands in the log, and one paced pass over the manifests and the index, which a new leader starts afresh. A pack that collection has written from old ones before the survey ends stays used by all.

**Why the rest is not fixed:** A survey can't read a list that was lost before it, which the script now shows. A snapshot inherits chunks from its base, and nothing recorded where those are. If it is lost during the survey, the old packs stay. The site keeps every pack from before the loss in these cases:

- It has lost a pack that counted as used by all, and that damage has not healed.
- The host has a snapshot that was listed on another host's base, or lost a pack under an earlier release.
- Remains have been abandoned since the host lost a pack.

Any chunk that the site held when the snapshot was hidden may then be one that only the lost list names. Two sites that differ only in the lost bytes look the same, so no rule can free such a chunk at one and keep it at the other.
The script's 40 MB are such chunks. From format 5 on the site [frees the data of later backups](lost-locked-snapshot-keeps-garbage.md) in all these cases, where it used to free nothing.

**How to avoid it:** Forget the snapshot that `gc` names, or back up its files again.

**Test:** `test/known/record/lost-manifest-stops-upgraded-site.py`
