# The check before a wipe counted on a copy that a branch was about to drop

**Found by** a model that wrote none of the code.

**Showed as** 0 under `ONLY THERE` for a host's only keeper. The host's next backup made its branch drop the oldest night, which was then lost with the wipe.

**Cause.** Any listing at another site counted as a second copy.

**Fix.** `Surplus.PassingTo` adds the snapshots of hosts whose only keeper the site is. With two keepers nothing changes, since a drop needs the word of both. See [what is safe to wipe](../safe-to-wipe.md).

**Test.** `TestACopyThatMayBeDroppedMakesNoSiteSafeToWipe`.

**Cost.** Under rules, `status` reads one row of each dataset, and the newest snapshots of those with one keeper. That was not timed.
