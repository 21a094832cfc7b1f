# After one night of double the size, backups were no longer checked for rewriting

**Found by:** A model that wrote none of the code, testing retention.

**Showed as:** By the code, all later backups were shrunken, and encrypted or empty ones displaced the intact ones.

**Cause:** A shrunken backup was not compared by content, and all were of one class.

**Fix:** Shrunken backups are compared with each other, and [a worse one displaces no better one](partial-host-unprotected.md). They stay flagged, since a job that grew and then lost its disk looks the same.

**Test:** `TestWhatEachNightIsTakenFor` in `internal/front`, and `TestWhatIsKept` in `internal/mesh/retention`.

**Cost:** None.
