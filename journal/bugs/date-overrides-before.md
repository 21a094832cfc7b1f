# `--before` was ignored beside a date

**Found by** a model that wrote none of the code, testing the host's commands

**Showed as** `restore 2026-11-03 --before "2026-11-03 12:00"` gave the snapshot of 15:00.

**Cause** The end of the day overwrote the limit.

**Fix** The earlier of the two counts.

**Test** `test/e2e/testdata/host/choosing-dates.sh`

**Cost** None.
