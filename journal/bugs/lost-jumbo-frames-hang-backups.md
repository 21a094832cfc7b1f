# Most backups hang at a site that calls itself healthy, if the network loses one node's largest packets

**Found by:** A model that wrote none of the code, testing a record of requests.

**Kind:** hang

**Promise:** While at most one node is out, no request fails or takes over a minute (docs/dev/drill.md). `status` names each problem (docs/runbook.md).

**Showed as:** With an MTU of 9,000, the packets of over 8,950 bytes in one follower's calls to the other nodes were lost. Six of eight backups of 2 MB were not saved after 70 s, and in a longer run four were not after 200 s. `status` named no problem. If the node loses all packets of those calls, or all of over 1,500 bytes, backups go on.

**Cause:** This is from reading the code. Probes and handshakes are small, so the node stays up and takes uploads. Its shards never arrive, and `awaitSpare` in `internal/site/stripe/write.go` has no limit until two are stored. So each try lasts until TCP gives up, and `writePack` makes three. The host waits, since the node's heartbeats say that it is ready.

**How to avoid it:** Set the nodes' MTU to what the network carries, or stop that node.

**Fix:** None yet. Bound a pack's first spare in time, and have a node whose shards reach no other say that it cannot serve, as `hindrance` does for one that cannot call its leader.
