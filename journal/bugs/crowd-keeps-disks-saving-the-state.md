# Many commits at once kept a small site's disks saving the state

**Found by** a model that wrote none of the code, which saw that a test's bound had been doubled.

**Showed as** 183 syncs for 300 callers in a second, where the test had first allowed 102. With three nodes, each disk that has the state spent that whole second on them.

**Cause.** The rest after each round had been removed to make [a night's last snapshot](../last-snapshot.md) quicker.

**Fix.** The disks rest again, but only after a round for which four or more callers waited. A lone caller's rounds still follow each other at once.

**Test.** `TestCallersShareRoundsAndEachGetsThreeCopies` has its first bound on the sum, keeps the later one on each node, and runs on three nodes too. Both sizes failed without the fix.

**Cost.** In a burst, a commit waits up to one save longer for each round, and at most 50 ms. Nights were not timed.
