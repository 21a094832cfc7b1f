# A retired site's administrator removed the mesh's jobs and holds, and forgot its snapshots

**Found by:** A model that wrote none of the code.

**How it showed:** `job remove`, `hold --remove --future` and `forget` exited 0 at a running retired site, and the members freed a held snapshot.

**Cause:** Each feature refused a retired site by itself. The settings and `forget` did not, and the members apply every record of a retired site, since it may have made them before it knew.

**Fix:** Each method declares whether a retired site serves it, and one check enforces that, also for the recovery kit. See [the design](../declared-calls.md). `site retire` says that the site's credentials still work.

**Test:** `TestEachCredentialCanMakeOnlyItsCalls`.

**Cost:** A retired site issues no credentials, so a restore from it takes a profile that exists, or one from the kit.
