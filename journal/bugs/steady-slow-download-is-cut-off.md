# An S3 download that was read at a few kB a second was cut off after a minute

**Found by:** A model that wrote none of the code, testing clients. No recent fix caused it.

**Showed as:** The connection closed after about 4 MB, although the client never paused.

**Cause:** Each write of 64 KiB had a minute. Linux wakes a blocked writer only once a third of its send buffer is free, and that had grown to 4 MiB. Replies to hosts had the same mistake: a write that had moved nothing in a minute counted as a stall.

**Fix:** An S3 client's socket keeps at most 128 KiB unsent, so its writer wakes after 64. A reply to a host is written once more before it is given up.

**Test:** `test/fixed/s3/steady-slow-download-is-cut-off.py`, and `TestALineTooSlowToWakeItsWriterIsNoStall` in `internal/rpc`.

**Cost:** A quick download wakes its writer more often. On a busy machine, 200 MB took a median of 0.19 and 0.21 s, against 0.27 and 0.22 s before.
