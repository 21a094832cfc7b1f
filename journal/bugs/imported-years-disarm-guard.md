# After old backups are imported, ransomware on that host is not flagged for two months, and a policy expires the good snapshots

**Kind** loss

**Status** open

**Found by** a model that wrote none of the code, testing the operator's tools

**Promise** A backup that has lost nearly all old content is flagged `rewritten` unless its paths are replaced every night, and a policy keeps the last good snapshot.

**Showed as** Three year-end backups with different content are imported with `--time`. The host then has 30 quiet nights, and all of its files are encrypted. Nothing is flagged `rewritten`, and `--keep-last 3` expires all 30 good snapshots and keeps three ruined ones. Without the imports the attack is flagged.

**Cause** An import has no `Turnover`, like a snapshot of version 1. So at the host's first backup `turnover` (`internal/front/assess.go`) learns what is usual from the imports as if they were consecutive nights, though they are a year apart. Two replacements among the last 63 backups make `Turnover.Usual` true.

**Right result** Imports, and other snapshots that lie far apart, teach nothing about what a night replaces.

**How to avoid it** Import after the host's own backups have begun, or hold a recent snapshot of each host for its first 63 backups.

**Test** `test/known/retention/imported-years-disarm-guard.py`
