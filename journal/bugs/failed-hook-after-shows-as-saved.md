# A hook after that failed while the host's line was out was never told of

**Found by:** A model that wrote none of the code.

**How it showed:** `runs` said `saved` for good, and a database stayed stopped.

**Cause:** The run tried once to tell a site, for two seconds, and dropped the result.

**Fix:** A run hands a failure that it could not tell to the agent, which keeps it in its state until a site takes it. The report says how long ago it was. If the job has been saved since, the site only adds it to the history. A run that failed because no site answered is still not told of: a first version did, which would have every host report after an outage.

**Test:** `TestAFailureIsKeptUntilASiteHasTakenIt`.

**Cost:** An agent keeps at most 64 failures. A lost reply can list one twice.
