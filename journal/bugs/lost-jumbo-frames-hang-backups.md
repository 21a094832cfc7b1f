# Most backups hang at a site that calls itself healthy, if the network loses one node's largest packets

**Found by:** A model that wrote none of the code, testing a record of requests.

**Kind:** hang

**Promise:** While at most one node is out, no request fails or takes over a minute (docs/dev/drill.md). `status` names each problem (docs/runbook.md).

**Showed as:** With an MTU of 9,000, the packets of over 8,950 bytes in one follower's calls to the other nodes were lost. Six of eight backups of 2 MB were not saved after 70 s, and in a longer run four were not after 200 s. `status` named no problem. If the node loses all packets of those calls, or all of over 1,500 bytes, backups go on.

**Cause:** Probes and handshakes are small, so the node stays up and takes uploads. Its shards never arrive, and `awaitSpare` in `internal/site/stripe/write.go` has no limit until two are stored. So each try lasts until TCP gives up, and `writePack` makes three. The host waits, since the node's heartbeats say that it is ready.

**Fix:** Each node has each other node of its site echo 10 KiB (`internal/site/consensus/echo.go`). Once that has failed for 20 s while probes passed, the probes count as failed too. The site then treats the node like one that loses all packets: hosts and shards go around it, and `status` names it. With the loss at a follower or at the leader, the backups that were under way took up to 31 s, and later ones under a second.

**Test:** `TestANodeWhoseLargestPacketsAreLostIsNotUp`

**Cost:** 20 KiB for each other node every 5 s, and less often beyond 20 nodes. If most nodes lose their largest packets, the site has no leader and refuses requests. A loss of only packets over 10 KiB was not noticed [until later](../grey-failures.md).

**Wrong guess:** Padding the probes themselves found the node in 10 s. But with `tcp_mtu_probing` a connection gets over the loss in 7 s, which is longer than a probe may take, so a site that had worked stopped.
