# Compressed files crossed a slow link whole, although opening them would have been quicker

**Found by:** A model that wrote none of the code, by reading, after [the compressed night](../nights-beside-0.6.md) had been slower than 0.6's on starved cores.

**Showed as:** In the scheduler's simulation, with dumps of 4 MiB that each take 8 s on a link of 4 Mbit/s:

| Dumps, and the time to open one | Before: whole, and seconds | After |
|---|---|---|
| 40 hosts, 3 s | 7, 126 | 0, 120 |
| 20 hosts, 6 s | 6, 129 | 0, 120 |
| 20 hosts, 3 s, and a quick link from a site that has none of them | 8, 105 | 0, 60 |
| 40 hosts, 3 s, and the link has yet to show its rate | 30, 285 | 4, 120 |
| 20 hosts, and an opener that hangs | 20, 273 | 20, 339 |

**Cause:** [The deadline for opening](hung-zstd-stops-copies.md), a fix that no release has. It was meant to be the time that sending would take, and was far shorter:

- It counted the preparations of one snapshot, and not those of the other hosts.
- It divided by the rate of all links, also of those whose sites lack the segment.
- It compared the whole wait with the work that was left, so the sender's progress brought it nearer.
- It was judged for all segments at their reminders, and for good. Opened bodies tell nothing of a link, so its rate could still be the assumed 96 Mbit/s. A body that was announced later could go unused.

**Fix:** A segment remembers the most that its link owed, unopened, when it was postponed. It is awaited for as long as its holders' links would take for that, or the site's cap for all that is owed, and still for 30 s to ten minutes. That is judged as each request starts. So only a window's worth goes whole before the link shows its rate, and an announced body is taken. Time in the queue for a link is no waiting.

**Test:** `TestOpeningIsAwaitedWhileItIsQuickerThanSending` and `TestASegmentThatWaitsForItsTurnMayYetCrossOpened` in `internal/mesh/schedule` fail without the fix. `TestAnOpenerThatHangsCostsManyDumpsAboutWhatSendingThemTakes` bounds the cost.

**Cost:** The last row: an opener that hangs costs as long again as sending takes. An opening that is under way at the deadline is still thrown away, since the receiver can't tell it from one that hangs.
