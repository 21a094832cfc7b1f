# `restore-hosts` does not say that a snapshot was rewritten, as by ransomware, once that is over two days old.

**Found by:** A model that wrote none of the code, testing `restore-hosts`.

**Promise:** `doubtful` means "It is back, but the backup was partial, shrunken or rewritten" (docs/disaster.md), and the summary names every host that is.

**Showed as:** The last backup of a host was flagged as rewritten. Restored when it was older than `--within`, as on the Monday after an attack on Friday, its only remark was how many days old it is, and the summary said "0 doubtful". The encrypted files were in the target.

**Cause:** `restoreJob` in `internal/cli/restore_hosts_dataset.go` gives one state and one reason, and tests the age, and whether a newer one is out of reach, before `Rewritten`, `Shrunken` and `Omitted`. `--json` does not have those flags either.

**Fix** The reason of a stale snapshot also says what makes it doubtful. Its state stays `stale`, the graver one.

**Test** `TestAsAnAdministratorWould/restore-hosts-sources`.

**Cost** None.
