# A running site that could call the others, but not be called, was retired without `--force`

**Found by:** A model that tried, on real processes, the leads that earlier fixes had left.

**Showed as:** A firewall at s1 dropped the connections from s0. s1 went on exchanging records over its own. `site retire s1` exited 0, without asking for its trash period.

**Cause:** `Gossip.hears` counted only the sites that answer.

**Fix:** Each node notes when it last served each other site. A site that calls any node again while it is being looked for is heard, also by a witness and for `site lost`. Calls that are refused, as a revoked node's are, do not count.

**Not covered:** A path that drops every packet in one direction carries no call at all, and is a cut like any other.

**Test:** `TestASiteThatCallsIsNotGoneThoughNoneCanCallIt` in `internal/mesh/expiry`.

**Cost:** A site counts as stopped only six seconds after its last call. A third site that can only call is a witness that can't be asked, so the command must go to a site that reaches it. The old machines of a rebuilt site count as that site running.
