# `find -s latest` says "no match" for a path that `ls latest` shows, if another dataset of the host ran last.

**Found by:** A model that wrote none of the code, testing how `latest` chooses.

**Promise:** "With a path, `latest` is the newest snapshot of a job that saves all of that path" (docs/restore.md). The help of `find` has the example `find -l -s latest -H web1 /etc/**/*.conf`.

**Showed as:** A host saved `/etc`, and then a dump in another dataset. That example searched the dump, which it named, and exited 0 with "no match in 1 snapshot".

**Cause:** `findRun.candidates` in `internal/cli/find.go` calls `choose` without the folder with which the pattern begins, and refuses `latest:/etc`.

**Fix** `find` chooses `latest` as `ls` does, for the folder with which each absolute pattern begins, and searches all the snapshots that this gives.

**Test** `TestAsAnAdministratorWould/several-jobs`.

**Cost** None.
