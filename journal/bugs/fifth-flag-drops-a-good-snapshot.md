# A fifth flag dropped the last good snapshot before an attack

**Found by** a model that read the code.

**Showed as** a verdict that no longer named the last good snapshot, so that only the floor kept one, up to a week older. It took a job with two old flags that nobody had accepted, and an attack that was flagged on three nights. Two earlier small losses and a slow attack did the same.

**Cause.** A verdict had four places for flaws and four for smaller losses, and gave them to the oldest two and the newest two.

**Fix.** Each has 100 places once all sites are upgraded. A smaller loss ends within 100 backups anyway. A flag need never end, so it keeps a limit: a host could otherwise grow a verdict past the size of a record, and the time to judge it with that.
A site on release 0.4 judges and expires by its own four places, so no fix is possible until it is upgraded.

**Test.** `TestEveryFlagKeepsItsLastGoodSnapshot`, `TestEverySmallerLossKeepsItsSnapshot` and `TestFlagsCannotMakeAVerdictOfAnySize`.

**Cost.** Such a job keeps more snapshots, and each backup is compared with them. With 100 places, none of the ordinary hosts in the detector's tests used over four.
