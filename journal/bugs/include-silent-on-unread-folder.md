# `restore --include '*.pdf'` exits 0 and says "verified" without a word about a folder that the backup could not read.

**Found by:** A model that wrote none of the code, testing `restore`.

**Kind:** wrong answer

**Promise:** "What the backup could not read is named in a warning" (docs/restore.md).

**Showed as:** The backup could not open `docs/closed`, which has `b.pdf`. The restore wrote `a.pdf` alone and gave no warning. On the same snapshot `find b.pdf` says "no match", and `ls` shows the folder as empty.

**Cause:** `visitFolder` in `internal/host/restore/plan.go` reports an unread folder only if the pattern selects the folder itself, and not if it could select something below.

**Fix:** A folder that the backup could not read is named in a warning if the patterns could select anything below it. The exit code stays 0, since a pattern such as `*.pdf` could match in any folder. `ls` warns of each such folder that it lists, and `find` of the partial snapshots that it has searched.

**Test:** `TestAsAnAdministratorWould/restore-unread`.

**Cost:** None.
