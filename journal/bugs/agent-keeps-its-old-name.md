# An agent whose profile was replaced went on as the old host, while its runs saved as the new one

**Found by:** A model that wrote none of the code.

**How it showed:** `job run --host web-1 --wait` printed `saved`, with a snapshot of db-2.

**Cause:** The agent read its profile only when it looked for a node, and each run read it anew.

**Fix:** The agent looks at the profile every ten seconds, and exits if it is another host's. A run refuses such a profile, and no failure is told with it.

**Test:** `TestAnAgentEndsWhenItsProfileIsAnotherHosts`.
