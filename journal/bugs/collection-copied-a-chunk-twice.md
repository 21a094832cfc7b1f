# A collection could copy one chunk twice

**Found by:** A model that fixed storage, running the tests on a busy machine.

**Showed as:** `TestTwinPacksThatAreEmptiedAtOnceLeaveOneDurableCopy` found two or three copies of a file, in 21 of 1,076 runs with `GOMAXPROCS=32` and 36 processes on eight cores. It cost only space.

**Cause:** A node was told to look after duplicates once their own pack had been copied. It went by its own table, which might not have the new pack yet.

**Fix:** It catches up with the log first.

**Test:** That one, which then passed 655 of 655 runs under the same load. No test forces the order of events.

**Cost:** One round trip to the leader for each such order.
