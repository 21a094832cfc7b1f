# A renewal that crossed its backup's commit stopped all collection for half a minute

**Found by** `TestLife`, which once saw three collections free nothing on an overloaded machine.

**Showed as** collections that chose the same packs again and again, and dropped none. With the pins logged at each collection, and six copies of the test on four cores, two of the six had open pins whose backups were already saved.
The test's own failure did not repeat in those runs. The earlier guess, a dead leader's pin, was wrong: the site that collects receives no copies in this test, so its leader has no pin.

**Cause.** A host renews its pin until its commit is answered. The commit ends the pin, and a renewal after it opens the pin again. That pin is not accounted, so it keeps every pack that is condemned later, until its lease ends. With thousands of hosts there is nearly always such a pin.

**Fix.** Collection already passed over the traces of such pins. It now passes over the pins too, by the same function.

`TestLife` failed once more after this fix, at a load of over 300, so there is a second cause. A renewal that crosses the end of a failed backup would have the same effect. Sixteen further runs with the pins logged all passed.

**Test.** `TestARenewalThatCrossesItsCommitKeepsNoGarbage`.

**Cost.** One look-up for each open pin.
