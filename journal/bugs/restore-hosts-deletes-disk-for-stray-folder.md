# `restore-hosts --delete` deletes all the files of a job that it has just restored, and exits 0, if a later job saw an empty folder of the same name under their mount point.

**Found by:** A model that wrote none of the code, testing the host's commands.

**Promise:** "Where two jobs overlap, the newer files stay, and `--delete` spares the sources of both" (docs/disaster.md).

**Showed as:** One job saves the disk at `home`, with `ann` and `bob`. A later one saves a frozen copy of the root disk with `--map-path`, in which the mount point `home` has an empty `ann`, as an installer leaves it. `restore-hosts --delete` says "2 restored", and the target has no file of either user. If the empty folder has another name, both are back. The snapshots are unharmed.

**Cause:** `Layer.isSameFolder` in `internal/host/restore/layer.go` takes one shared name as proof that the later job has seen the older one's source, even if that name is an empty folder. `Over` then lets the later job prune all of it.

**Fix:** `Layer.Sees` goes by the recorded mount points, at every folder that two jobs share. The disk's files stay, with a warning, and the job is `doubtful` if a file from under the mount point has replaced one. Snapshots without marks need a file of the same name and time to count as one folder. Otherwise both jobs' files stay, with a warning.

**Test:** `TestAsAnAdministratorWould/restore-hosts-mounts` and `TestWithoutRecordedMountsOnlyASharedFileShowsThatAFolderWasSeen`. The cases of `restore-hosts-sources` that stood for a mount point by deleting files have moved there, with real mounts and the same demands.

**Cost:** Two jobs that overlap are compared twice.
