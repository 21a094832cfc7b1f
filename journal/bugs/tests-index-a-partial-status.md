# Three tests could panic on a status that lacks a part

**Found by** a model that read the end-to-end tests. None was seen to fail.

**Showed as** nothing yet. A panic would end every test of the package.

**Cause** A status has no peers and no replication while the leader is slow to answer, and an empty node may know of no members. The tests used those parts without looking.

**Fix** They wait for a status that has the part.

**Test** `TestAnExportForASiteThatIsOutOfContactLeavesNothingOut`, `TestANodeThatLosesItsDataFolderKeepsWhatItsDisksHold`, `TestLatestComesFromWhicheverSiteHasIt`.

**Cost** None.
