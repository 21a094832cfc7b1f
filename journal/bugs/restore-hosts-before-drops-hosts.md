# `restore-hosts --before` exits 0 without a word about hosts and datasets that have no snapshot left from before that time.

**Found by:** A model that wrote none of the code, testing `restore-hosts`.

**Kind:** wrong answer

**Promise:** The summary names every host that is stale, doubtful or failed, and "after ransomware, go back in time with `--before`" (docs/disaster.md).

**Showed as:** The older snapshots of `web-2`, and of `web-1`'s dataset `shop`, were in the trash, from where `undelete` could still have brought them back. `restore-hosts 'web-*' --before TIME` restored one dataset of three, and said "1 restored, 0 doubtful, 0 stale, 0 failed". It is the same if their first backup came after that time.

**Cause:** `unrestorable` in `internal/cli/restore_hosts.go` names a dataset without a job only if today's report calls it `InTrash` or `NeverSeen`. One with later snapshots is neither.

**Fix:** With `--before`, the sites are also asked for today's jobs. A dataset that has one, and none from before that time, is `failed`. A job without a snapshot from then, in a dataset that has others, is named in a warning: a dump with the date in its name is a new job each night.

**Test:** `TestAsAnAdministratorWould/restore-hosts-before`.

**Cost:** One more listing of jobs. A host whose first backup came after that time makes the exit code 1.
