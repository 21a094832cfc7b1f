# A site's administrator who revoked by a pattern revoked none of the site's own hosts

**Found by:** A model that wrote none of the code.

**How it showed:** The command said to run it again, and three runs revoked none of ten.

**Cause:** The first refusal, for another site's host, cancelled all calls, and each run began with the same hosts. No recent fix caused it.

**Fix:** A refusal stops no other call. The command names the hosts that are left, and exits 12.

**Test:** `TestASitesAdministratorRevokesItsOwnHostsByAWiderPattern`.
