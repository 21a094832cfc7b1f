# `restore --overwrite never` opens a private folder, and with it the files that it keeps.

**Found by:** A model that wrote none of the code, testing restores. Its script was lost with a machine, so the test below showed the bug again.

**Kind:** security

**Promise:** Nothing becomes readable by more people than it was.

**Showed as:** A folder has mode 0755 in the snapshot. It is closed to 0700 and gets secret files. A restore with `never` or `if-newer` keeps those files, sets 0755 and exits 0.

**Cause:** The policy was asked only about files. Every folder got the snapshot's metadata.

**Fix:** `internal/host/restore/kept.go`. A folder that the policy would keep, that is not empty and that shuts somebody out takes the snapshot's metadata only if that lets nobody new in. Otherwise it gets the narrower of the two modes, with a warning. Two users' private folders are not merged. A killed restore also leaves private folders, so those now carry the sticky bit until they are finished.

**What failed:** An earlier fix kept the metadata of every folder that was there. A parent that a restore had made with 0755 then stayed open over the private files of the next restore.

**Cost:** A folder that a killed restore of 81cd221 left stays private under these two policies, with the warning. So does one on a system whose `mkdir` drops the sticky bit.

**Test:** `TestKeptFilesAreNotExposedByTheirFolder`, `TestTwoUsersPrivateFilesAreNotMerged`.
