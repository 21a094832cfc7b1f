# After one old backup is imported, the host's ordinary backups are all flagged `rewritten`, and a policy then keeps none of them after real ransomware

**Kind** loss

**Status** open

**Found by** a model that wrote none of the code, testing the operator's tools

**Promise** History can be imported before the host's own backups begin. A backup is flagged `rewritten` if it has suddenly lost nearly all old content, and a policy keeps the last good snapshot.

**Showed as** One backup of years ago is imported as in the manual's example, and its content differs from today's. From the host's second night on, every quiet night is flagged `rewritten`. When ransomware then strikes, `--keep-last 3` keeps three ruined snapshots and the import, and expires all ten good nights.

**Cause** `past` (`internal/front/assess.go`) takes the import for the dataset's first backup, and the host's first backup for a second that replaced it. That makes `Turnover.OnlyAtFirst` true, so `rewritten` compares every later backup with the import, and `markFlaws` (`internal/mesh/retention/sources.go`) counts them all as flawed. Flawed snapshots displace each other. The manual's remedy, to forget the old good snapshots, would discard the imported history.

**Right result** The host's first own backup counts as the first, whatever was imported.

**How to avoid it** Import after the host has made a few backups of its own.

**Test** `test/known/retention/one-import-flags-every-backup.py`
