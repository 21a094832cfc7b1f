# A full site never takes the snapshot that would make room if its files compress well, so it stays behind and the policy expires nothing at any site.

**Found by:** A model that wrote none of the code, testing the fix of `full-site-stops-expiry`.

**Kind:** hang

**Promise:** A site that is down to its kept room lets in, if it fits, a snapshot for which a policy would expire at least as many bytes (docs/runbook.md).

**Showed as:** Two nights of 65 MB left s1 with 50 MB free, under `--keep-last 2`. Four nights followed of 96 MB of padded records, which compress to about a twelfth. s1 took none of them, in spite of `policy apply` and `gc`, and s0 kept all six nights. Nights of 35 MB that don't compress, and so need four times the room, do arrive.

**Cause:** `lacks` in `internal/mesh/replicate/room.go` adds up the plain sizes of the missing chunks, and `admit` compares that with the free room, which is in stored bytes. By the code, the same test keeps out a rebuilding site's snapshots and damaged ones.

**How to avoid it:** Add room, or forget an old snapshot by hand.

**Fix:** None yet.
