# A leader that can't open connections keeps a restarted follower down

**Found by:** A model that wrote none of the code, testing the gaps that earlier fixes left.

**Kind:** hang

**Promise:** When `status` says that it is safe, a node can be restarted, and `status` names each problem (docs/runbook.md).

**Showed as:** In a site of three, a rule drops the SYN packets that the leader sends, and a follower is restarted. After 150 s the lead has not moved, and `status` says that the follower is down, although it runs. Backups go on with one spare. Without the rule it rejoins in seconds.

**Cause:** `checkAddress` in `internal/site/consensus/join.go` must call the follower back. The leader still has a connection to the other follower, so `reachesMost` holds and it does not step aside.

**Fix:** Each echo also opens a connection, so the leader is found [impaired](../grey-failures.md) and hands over.

**Test:** `TestALeaderThatCannotCallLetsARestartedFollowerRejoin`.
