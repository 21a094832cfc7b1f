# A renewal that crossed its backup's commit stopped all collection for half a minute

**Found by** `TestLife`, which once saw three collections free nothing on an overloaded machine.

**Showed as** collections that chose the same packs again and again, and dropped none. With the pins logged at each collection, and six copies of the test on four cores, two of the six had open pins whose backups were already saved.
The test's own failure did not repeat in those runs. The earlier guess, a dead leader's pin, was wrong: the site that collects receives no copies in this test, so its leader has no pin.

**Cause.** A host renews its pin until its commit is answered. The commit ends the pin, and a renewal after it opens the pin again. That pin is not accounted, so it keeps every pack that is condemned later, until its lease ends. With thousands of hosts there is nearly always such a pin.

**Fix.** Collection already passed over the traces of such pins. It now passes over the pins too, by the same function.

**The second cause.** `TestLife` failed once more after that fix, at a load of over 300. The first guess was a renewal that crosses the end of a failed backup. But in that run no backup failed before collection stopped, and only nights 0 and 1 were long enough for a renewal.
Collection worked in night 3, and stopped in night 4, which frees night 1's snapshots. Collection knew such a pin only by its snapshot, so the pin counted again once that was freed. It outlived its lease because each new leader starts the leases anew, and none led for 30 s.
This was read from the run's report, and a test shows that the mechanism exists. The run itself was not repeated.

**The second fix.** From format 5 on the site remembers the pins that were last ended, by a commit or by their holder, and a late renewal does not open them. A pin that has lapsed still opens again.

**Test.** `TestARenewalThatCrossesItsCommitKeepsNoGarbage`, `TestARenewalThatCrossesThePinsEndKeepsNoGarbage` and `TestWhichRenewalsOpenAPinAgain`.

**Cost.** One look-up for each open pin, and one more row written for each pin that ends. That table has at most 65,536 rows.
