# Three paused nodes cost a command 30 s at a site that served

**Found by:** A model that wrote none of the code, testing an operator's tools. No recent fix caused it.

**Showed as:** A `status` from a new cache took 30 s if it began at the first node of a paused rack, and 62 s with four paused nodes of twelve.

**Cause:** Until some node had answered, silent nodes counted as a crowd. Each made the wait five times as long, and the next choice was its neighbour in the profile.

**Fix:** The next node is a random one. Once two are silent, the client also pings two more, and any answer ends the long waits. Pinging all would multiply the handshakes of a real crowd.

**Test:** `TestAPausedRackCostsANewClientSecondsWhereverItBegins` in `internal/api/client`.

**Cost:** A host that has waited six seconds in a crowd makes up to two more connections. Meeting two paused nodes first still costs 6 to 8 s.
