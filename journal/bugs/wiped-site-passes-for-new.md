# A wiped site that is given a fresh `first-start` file passes for new while the other sites' machines refuse its connections

**Kind:** wrong answer

**Status:** open

**Found by:** Reading the fix for [a site that was cut off](wiped-site-with-first-start-says-healthy.md).

**Promise:** A site that has lost its data says so.

**Showed as:** In the week after `init`, a site is wiped and installed again from the kit's folders, while the other site's nodes are stopped. It is healthy, with a warning in `status`, and lists no snapshots without one.

**Cause:** `mayBeFirst` in `internal/mesh/gossip/gossip.go` takes a refused connection for a site that has yet to start.

**Tried:** No rule at the site can end it. The first site of a new mesh has the same files, the same empty disks and the same refusals, and the manual has it become healthy before the others start.
To put the caveat of a rebuild on its lists would put it on those of every first site, which could then export no seed disks for the second. The fault ends at the first contact, or when someone who knew the site runs `status`.

**How to avoid it:** Delete `first-start` from copies of a node's folder, or write the folders with `kit rebuild-site`.

**Test:** `test/known/operator/wiped-site-passes-for-new.py`
