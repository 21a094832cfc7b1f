# An archive did not give a bucket's objects back under their keys

**Found by** a model that wrote none of the code, testing recovery.

**Showed as** a restore that exited 0 and wrote names such as `versions/dir._a#fff99b…`, which no program can use. `snapshots --from` did not list the point.

**Cause.** The commands that read snapshots took a bucket's stored tree for folders and files.

**Fix.** Where a command chooses its snapshot, a bucket's gets a tree of its current objects, which is built in memory. Keys that can't be paths go into one folder with a warning, so that none is dropped or leads outside the target. `snapshots --from` lists buckets.

**Test.** `TestAnArchiveGivesObjectsBackUnderTheirKeys`. `test/s3-clients restic` restores from a repository that came out of an archive.

**Cost.** Even `dump` of one object reads the whole list of keys, and holds it in memory. The stored tree has moved to `ID:/.meshvault-versions`.
