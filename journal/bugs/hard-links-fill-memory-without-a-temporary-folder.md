# With `TMPDIR` full, a restore of many hard links passes its memory limit

This bug is open. A model that wrote none of the code found it.

- **How it shows.** With 600,000 linked files a restore took 315 MB and 82 s, against 236 MB and 32 s with room.
- **Cause.** `host/links` keeps in memory what it can't spill, and tries all of it again after each 50,000. Past the limit on the heap, the garbage collector runs without pause. No recent fix is known to have caused it.
- **Fix.** None has been tried. It could spill into the target.
- **Test.** `test/known/run clients/hard-links-fill-memory-without-a-temporary-folder`.
