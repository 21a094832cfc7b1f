# A catch-up did not make way for other traffic on a link with shallow buffers

**Found by:** A model that wrote none of the code, testing the mesh.

**Showed as:** A CUBIC flow got 0.2 of 20 Mbit/s on a link of 100 ms that buffers 20 ms.

**Cause:** A backlog was limited only once the queue exceeded a third of the round trip, which such a link never shows.

**Fix:** Loss of one part in 500, beside a mean queue of 6 ms, shows the depth of the buffer. The backlog then aims for a third of that, and rises ten times more slowly. Loss itself never lowers the limit, since it may be the line's. The other flow gets 7.8 Mbit/s.

**Test:** `TestABacklogMakesWayOnAShallowLinkAndNotForLossAlone` in `internal/mesh/wan`.

**Cost:** On such a link, or a lossy one with a short queue, a backlog takes up to 45 s to regain the link after other traffic has ended. A buffer that never shows 6 ms of queue is still not recognised.
