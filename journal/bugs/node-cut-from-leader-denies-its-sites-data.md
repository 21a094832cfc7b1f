# A node that was cut from its leader denied its site's data

**Found by** A model that wrote none of the code.

**Showed as** With one bad link inside a site, `status` called sound packs damaged beyond parity, and copies to another site stalled.

**Cause** The third node passed requests from other sites to that node, whose old pack table lacked the chunks. It believed the answer and recorded a miss, which `status` counted as a damaged pack.

**Fix** A node [catches up](../current-state.md) before it tells anyone that a chunk is absent, and the others give no work to one without a leader. `status` reports misses apart from damaged packs.

**Test** `TestANodeThatIsCutFromItsLeaderDeniesNoneOfItsSitesData` and `TestAFollowerThatIsCutFromItsLeaderIsPassedOverByTheThird`.

**Cost** A read that finds a chunk absent takes one more round trip in the site.
