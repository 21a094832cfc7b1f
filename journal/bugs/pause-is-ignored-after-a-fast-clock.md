# An agent ignored changes after one from a site with a fast clock

**Found by:** A model that wrote none of the code, testing central jobs.

**Showed as:** `job pause` exited 0, and the connected agent went on running the job. Its last change came from a cut-off site whose clock was ten minutes fast, and which was now down.

**Cause:** Revisions of sites that are apart are ordered by their clocks, and a site tells nothing to an agent with a higher one. It had been so since central jobs began.

**Fix:** An agent says how long it has had each version. A change that was made since then wins, if the agent's version did not know of it, and is sent with the agent's revision plus one, so the fast site can't bring its own back. That compares two lengths of time, and no two clocks. A third site's change is dated by the difference that the sites have measured.

The first idea was to raise the job's revision above any that an agent has shown. One host could then have exhausted the revisions for all, and an agent that connects after the change would still have ignored it.

The first fix went by the times alone. A model that wrote none of the code then set a job under a fast clock and put that right. A site that was behind took that old change for a new one, and undid a pause. So each version now names the last change of each site that it takes in, and clocks only ever order changes that were made apart.

**Test:** `test/fixed/run agents/pause-is-ignored agents/lagging-site`, `TestASiteThatIsBehindTellsAnAgentNothing` and `TestAChangeReplacesAnEarlierOneFromAFastClock` in `internal/admin/jobs`.

**Cost:** Two fields in the poll. An agent of 0.6 does not send them, and behaves as before.
