# An exclude pattern for one source emptied another

**Found by:** A model that wrote none of the code, testing the commands on a host.

**Showed as:** `backup /home/ /data --exclude '/data/home/*'`, with /home a link to /data/home, saved the homes under neither name.

**Cause:** A pattern also applied below each source that really lies at its beginning.

**Fix:** It does so only if no other source stores that place under the path as written. The same holds for `--map-path`.

**Test:** `test/e2e/testdata/host/patterns.sh`.

**Cost:** Where a place is saved under two names, leaving something out of both takes two patterns.
