# Restores behind one slow line gave up

**Found by:** A model that wrote none of the code, testing the fix for [slow hosts](slow-hosts-stop-the-site.md). That fix caused it.

**Showed as:** When the line of 30 hosts fell from 400 to 10 Mbit/s for a minute, 27 to 30 of their dumps exited 10. In 0.6 all finished.

**Cause:** Inferred, not traced. The lines of 0.6 also limited how many replies shared a host's line. Without them, hundreds of flows starved each other until TCP and the hosts gave up.

**Fix:** It has two parts. One caller at one address has only as many replies on its way as it takes in four seconds, beyond 4 MiB. The others wait in the pool or the spool, with heartbeats. A reader that takes nothing does not count.

| Window | Failed of 30, with one profile | With a profile each | A restore of 20 MB at 80 ms, alone |
|---|---|---|---|
| None | 27 to 30 | 27 to 30 | 1.3 s |
| **4 MiB and 4 s** | 0 | 16 | 1.8 s |
| 1 MiB and 2 s | 0 | 5 | 3.7 s |

Those with a window are single runs on a busy machine. A node can't tell which hosts share a line. So the second part is in the host: a call outlasts its failures for longer while other replies of that site still arrive. With both, 0 of 30 failed with a profile each, in two runs. A window that shrinks on losses was not tried.

**Test:** `TestACallerHasAsManyRepliesOnItsLineAsThatCarries` in `internal/rpc`. `TestACallOutlastsItsFailuresWhileOtherRepliesFillTheLine` in `internal/api/client`.

**Cost:** A distant restore begins about half a second more slowly.
