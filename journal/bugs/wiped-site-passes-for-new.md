# A wiped site that is given a fresh `first-start` file passes for new while the other sites' machines refuse its connections

**Kind:** wrong answer

**Status:** fixed

**Found by:** Reading the fix for [a site that was cut off](wiped-site-with-first-start-says-healthy.md).

**Promise:** A site that has lost its data says so.

**Showed as:** In the week after `init`, a site is wiped and installed again from the kit's folders, while the other site's nodes are stopped. It is healthy, with a warning in `status`. It also listed no snapshots without one.

**Cause:** `mayBeFirst` in `internal/mesh/gossip/gossip.go` takes a refused connection for a site that has yet to start.

**Fixed in part:** Until its first contact, such a site says with its answers that it only assumes that it is new: with `snapshots`, `trash` and the other lists, with `latest`, and when it does not know an ID.
That is `Caveat.Doubt`, which unlike `Rebuilding` refuses nothing, so a first site still exports seed disks. `TestASiteThatOnlyAssumesThatItIsNewSaysSoWithItsAnswers` shows it.
The cost is a warning at a real first site, and a look at the other sites before it lists anything. What remains is that `status` says healthy, beside its warning.

**Why no rule can end it:** Take two runs. In the first, `init` writes a kit, the nodes of s1 start on empty disks, and those of s0 have yet to start. In the second, the same kit is written, both sites run, s0 is stopped, and s1 is wiped and started from copies of the same folders.
Let both starts of s1 happen at the same time of day, and let `status` come from a client with an empty cache. All that s1 and that client can read is then the same: the folders, the empty disks, the clock, and the refusal of each connection to s0.
The only traces of the second run's past are on the disks of s0, which is stopped, and in other clients' caches. So any program gives both runs the same answer, and nothing that `init` could write changes that.
The changelog of 81cd221 promises healthy for the first run, and scripts wait for it. Not healthy for the second would break that promise, and have each first site need `site is-new`.
The fault ends at the first contact, or when someone who knew the site runs `status`.

**Fix:** That promise was [given up](../lineage.md#a-new-site-or-a-wiped-one), and the file with it.

**Test:** `TestAWipedSiteIsRebuildingWhileTheOthersAreStopped`.
