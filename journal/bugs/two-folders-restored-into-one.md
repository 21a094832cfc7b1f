# Two folders of a snapshot were restored into one

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** exit 0 with one file under both lib/app and usr/lib/app, where the target had lib as a link to usr/lib.

**Cause.** A link was followed without regard to what else the snapshot has for where it leads.

**Fix.** Before a link is followed, its folder is compared with whatever else lands there. If one name would get two contents, the folder behind the link fails.

**Test.** `TestSymlinkJoinsNoFoldersThatDiffer`.

**Cost.** Two folders that a link joins are listed once more.
