# A stall of a few seconds left verdicts pending for minutes

**Found by:** The simulation, in the world `handovers`. No recent fix caused it: release 0.6 has the same line.

**Showed as:** "at rest, hamburg has no verdict on 864bc30f". Hamburg was the host's keeper and listed all of its snapshots, and yet the verdict was pending two minutes later.

**Cause:** The keeper's leader reviews the verdicts that another site could not complete. After each review it rested 50 times as long as the review had taken, for up to ten minutes.
That time included waits. One review of five snapshots was held up for 3.5 s, so the next was due 177 s later. A slow sync of the log does the same.
The first guesses, placement and the rule for a job's first snapshot, were wrong: `faults.log` had the lag at `review`, and the goroutines showed it asleep.

**Fix:** A review counts at most a millisecond for each dataset and snapshot that it has read. A long review of a large catalog still earns its rest, and a stall does not.
With the fix the seed still has that lag, at the same moment and of the same length, and passes.

**Test:** `TestAStallOfOneReviewDoesNotPutOffTheNext` in `internal/snapshots/detect`.

**Cost:** If reading a snapshot's row takes over a millisecond, reviews take more than a fiftieth of the time of one goroutine.

**Elsewhere:** Other loops also rest in proportion to the time on the clock, with `wait.Times`, and are unchanged.
That of retention policies rests 100 times as long, for up to an hour, so a stall there puts off expiry. That keeps data for longer, and loses none.
