# The checker asked a long-paused server for its forgotten disk

**Found by** seed 5 of the simulation's world `images`, once other changes had moved its schedule.

**Showed as** a violation of `served`. The snapshot was forgotten, with a trash period of one second. The simulation then paused `image serve` itself for 39 s, and its next read failed.

**Cause.** The check demanded more than [the manual](../../docs/images.md) promises: an expired snapshot's trash period starts when the sites last hear from its server. A site can't tell a paused server from a killed one, and [keeping the snapshot for both](served-snapshot-freed-under-its-guest.md) holds its space for ever.

**Fix.** The history names the command that was paused. A failed read is excused only if its own server was paused for the lease and a whole trash period, and its snapshot was forgotten. The seed, the faults and the product are unchanged.
A model that wrote none of this found the first version too loose: it took the fault's whole span, with the site's healing, for the pause. The history now has the pause's own length.

**Test.** `TestOnlyItsOwnServersLongPauseExcusesAReadOfAForgottenDisk`.
