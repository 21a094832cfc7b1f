# A site with the mark of a first start went on alone beside a running site of another version

**Found by:** A model that tried, on real processes, the leads that earlier fixes had left.

**Showed as:** s0 ran 81cd221. s1 started empty on the new program, with `first-start`, and was healthy within seconds. Had it been wiped, it would have lacked all its snapshots.

**Cause:** `mayBeFirst` took any machine that accepts or refuses a connection for a site that has yet to start.

**Fix:** A node that proves to run another version shows that its site has started. The empty site then waits for a catalog, or for `site is-new`.

**Test:** `TestASiteIsNotTheFirstIfAnotherRunsAnotherVersion` in `internal/mesh/gossip`.

**Cost:** A new mesh whose sites are installed with different versions is not healthy until they agree.
