# A rebuilt site called an undeleted snapshot a head, although a later one builds on it

**Found by:** A model that wrote none of the code, testing real processes.

**Showed as:** After an undelete, a checkpoint and a rebuild, the rebuilt site had two heads in a dataset, and the others one.

**Cause:** The checkpoint drops the commit, so the snapshot arrives with its undelete, after its child. A child was linked only to parents that were known. [Two](rebuilt-site-invents-siblings.md) earlier [fixes](policy-keeps-late-parent.md) worked around the missing link, one reader at a time.

**Fix:** A snapshot that arrives is linked to the children that came before it (`adopt` in `lineage.go`). Raft entries of the first two releases still link nothing, so a site that they rebuilt keeps its extra head until a backup builds on it.

**Test:** `TestARebuiltSiteTakesNoUndeletedParentForAHead`

**Cost:** One lookup for each later snapshot of the dataset, of which there is usually none.
