# `bucket open --before` showed a write from later in that second

**Found by** a model that wrote none of the code.

**Showed as** an attacker's bytes in a point that was opened before a time with a fraction.

**Cause.** Versions are dated to the second, and the time was not.

**Fix.** The time is cut to its second too.

**Test.** `TestAPointShowsNothingFromLaterInTheSecondBeforeWhichItIsOpened`.

**Cost.** Earlier writes of that second are left out as well.
