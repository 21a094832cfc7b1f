# On a host whose backups are always partial, nights that miss a whole source push all but one of the fuller snapshots into the trash.

**Found by:** A model that wrote none of the code, testing policies on partial snapshots.

**Kind:** broken promise

**Promise:** "Worse snapshots take no slots from better ones. Of two partial ones, a newer one that is a tenth smaller is worse." (docs/retention.md)

**Showed as:** A job names one path that does not exist, so each snapshot is partial. After three nights a source with three tenths of the data is missing too, for three nights. `--keep-last 3` then expires two of the three snapshots that have that source. Without the path that never existed, it keeps all three.

**Cause:** Only `mayReplace` in `internal/mesh/retention/flaws.go` compares the sizes, and that saves the newest of the fuller snapshots. `planSeries` gives out the slots by `flaws`, which is just `partial` for all six.

**How to avoid it:** Exclude what can never be read, so that an ordinary night is not partial.

**Fix:** None yet. The last snapshot with the source [does stay](lost-source-passes-for-no-worse.md). I weighed a flaw of its own for a partial snapshot that is a tenth smaller, and did not build it: a record does not say what was omitted, so any always-partial host that deleted a tenth of its files would keep a whole second set of snapshots for good. The way out is a digest of the omitted paths in the record. That would also keep the last such snapshot once the rest of the host has grown by as much, which now ends its protection.
