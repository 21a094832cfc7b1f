# While a rebuilt site waits for `node recover`, `status` says that its running nodes are down, and shows their old addresses

**Found by:** A model that wrote none of the code, testing the rebuild of a site with fewer nodes.

**Promise:** A node without a majority says which nodes answer and what it waits for (docs/security.md). After a rebuild, `status` says what to run (docs/disaster.md).

**Showed as:** Three machines of five survived with their data, and got new addresses from `kit rebuild-site`. All three ran and heard each other, yet `status` named the two that did not answer the command as down, at their old addresses.
So it showed four of five voters down, beside the advice to recover without two. That advice was right, and worked.

**Cause:** `describeNodes` (`internal/observe/status/status.go`) lists the stored members, whose addresses change only when the site restarts, and `Group.Progress` looks for each at that address. The cold start goes by names.

**Fix** While the site has no leader, `status` looks for each member where its name and disk are heard.

**Test** `TestNodesThatHaveMovedAreNotCalledDownWhileTheyWait`.

**Cost** None.
