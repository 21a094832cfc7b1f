# A mesh's only site starts empty and calls itself healthy if `--data` names another folder, and the backups that it then confirms are lost

**Found by** a model that wrote none of the code, testing the operator's tools

**Promise** A mesh's only site refuses to start empty until the files that `status` names are deleted.

**Showed as** The nodes restart with their own node folders and their own disks, full of volumes, but `--data` names an empty folder, as after a slip in a shared unit or a move to flash that copied nothing. The site forms afresh, says healthy, and confirms a backup. When the path is mended, the old snapshots are back and that backup is gone. If the usual path is the one that is empty, the site refuses as it should.

**Cause** `whyNotForm` (`internal/node/unmounted.go`) trusts `last-run.json` only if it names the same data folder, and looks for volumes on the disks only if there is no such note. A note that names another folder turns off both tests.

**Fix** The note and the volumes count whatever `--data` is.

**Test** `TestASoleSiteDoesNotStartEmptyOnOtherFolders`.

**Cost** To start a sole site empty on new folders, the operator must delete the files that `status` names.
