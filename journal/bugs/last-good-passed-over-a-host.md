# `hold --last-good` said nothing of a host whose snapshots were all in the trash

**Found by:** A model that wrote none of the code.

**Showed as:** `hold --host PATTERN --last-good` held the other hosts' snapshots, and exited 0. So did `export --last-good`.

**Cause:** They listed jobs, and such a host has none. Only `restore-hosts` also asked the report.

**Fix:** All three ask `Fleet.Absent`, name the host, and exit 1.

**Test:** `last-good.sh` in `test/e2e`.
