# On a host with one unreadable file, flagged snapshots displaced the good ones

**Found by:** A model that wrote none of the code, testing retention.

**Showed as:** The encrypted backups were flagged, and yet `--keep-last 3` expired every good snapshot.

**Cause:** Partial, shrunken and rewritten were one class.

**Fix:** A snapshot gives way only to one with no flaw that it lacks, and each kind is counted among those that are no worse. Within a kind, a far smaller or far more partial one displaces nothing.

**Test:** `TestWhatIsKept` in `internal/mesh/retention`.

**Cost:** A policy may keep its count once for each kind.
