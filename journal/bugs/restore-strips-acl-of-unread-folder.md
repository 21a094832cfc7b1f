# A restore opened a folder that the backup could not read to its group

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** a folder without its ACL, whose mask had become the rights of the group.

**Cause.** The entry has a mode and no attributes, and was applied as if it had none.

**Fix.** A folder that exists keeps its metadata. A new one gives its group no more than others have.

**Test.** `TestUnreadFolderGivesNobodyMore`.

**Cost.** None.
