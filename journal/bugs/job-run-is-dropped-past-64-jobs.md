# `job run` started nothing once a host had been asked 64 times in half a minute

**Found by:** A model that wrote none of the code.

**How it showed:** Of 70 commands that exited 0, the last six ran nothing.

**Cause:** A node held back requests while the agent remembered 64, each for 60 seconds, and a request lived for only 30.

**Fix:** Holding a request back begins its life anew, and the agent polls every two seconds meanwhile. That needs no change of the protocol. A poll now tells first of the runs that are still going on.

**Test:** `TestAnAskThatIsHeldBackOutlivesItsTime`.

**Cost:** Requests past 64 wait for up to a minute for each 64.
