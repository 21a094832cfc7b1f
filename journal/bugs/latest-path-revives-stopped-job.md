# `dump latest PATH` gives a deleted file from a job that stopped years ago, with exit 0 and no word of today's snapshot.

**Found by:** A model that wrote none of the code, testing the host's commands.

**Promise:** The command names both snapshots and fails "if what the newer one lacks may have been deleted rather than excluded, unless the other job still runs and names the path more closely" (docs/restore.md).

**Showed as:** A job for `srv` last ran two years ago. Today's job of another dataset saves the folder above, with no exclusions, and `srv/shop/prices` has been deleted. `dump latest srv/shop/prices` writes the old file and exits 0. Only the date in the usual "latest at" line shows it. `restore latest:/PATH` of a deleted folder does the same. If both jobs name the same path, there is a warning.

**Cause:** For a newer snapshot that lacks the path altogether, `plainlyReplaces` in `internal/cli/choose_share.go` returns true without asking `mayHaveStopped`, or whether the folder above is whole there. `weigh` in `internal/cli/choose_path.go` then leaves out the warning too, because the old job names the path more closely.

**Fix:** A job that has not run for eight days does not stand in for a newer snapshot that lacks the path altogether, just as it does not for one that has it empty. The command names both and fails.

**Test:** `TestAsAnAdministratorWould/choosing-stopped`.

**Cost:** A monthly job for a folder that a nightly job excludes must be named with `--dataset` for most of the month.
