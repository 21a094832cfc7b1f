# Hosts kept a change of their job that was lost with a site

**Found by:** A model that wrote none of the code, testing central jobs.

**Showed as:** `job list` showed a job without an exclude, and the host went on excluding. No command showed that.

**Cause:** A site says nothing about a job of which an agent has a later revision, and no site had that revision any more.

**Fix:** A node that meets such an agent fetches all records of every other site. If it still lacks the revision, it sends its own version. It never takes a job away for this reason.

**Test:** `TestAChangeThatIsLostWithItsSiteLeavesTheHosts` in `test/e2e`, and the mutation `lost-job-change`.

**Cost:** While an agent is ahead of a node, that node calls the other sites every five seconds.
