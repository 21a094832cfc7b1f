# A retired site calls itself healthy, and does not say that it is retired, while another site is down

**Kind:** wrong answer

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Promise:** `status` "names each problem" (docs/runbook.md).

**Showed as:** s2 is retired, and returns while s1 is down. It hears from s0 and refuses backups. Its `status` is healthy, and does not have the word retired. With s1 up, it is not healthy and says how to take it back.

**Cause:** In the `switch` of `describeStanding` in `internal/observe/status/mesh.go`, the two warnings about unheard sites come before the case of a retired site.

**Fix:** The retirement is a problem of its own, beside whatever else is said of the site's standing. Only old machines of a rebuilt site, and a site that is still replaying its catalog, leave it out.

**Test:** `TestARetiredSiteSaysSoWhileAThirdIsDown`.

**Cost:** None.
