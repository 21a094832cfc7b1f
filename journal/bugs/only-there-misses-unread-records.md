# `status` shows a site in contact with nothing under `ONLY THERE` while hundreds of snapshots are only there, and wiping it as the manual allows loses them

**Found by** a model that wrote none of the code, testing the core

**Promise** A site may be wiped once "`status` at another site shows that it is in contact, and has no snapshots under `ONLY THERE`". That figure counts the snapshots that would be lost with the site.

**Showed as** A cut-off site s1 confirms 601 backups, and takes no more. The link returns, and `status` at s0 soon shows s1 in contact, with no problem and `only_there` 0. s1 is wiped and rebuilt.
Both sites are then healthy, 112 of 602 snapshots are left, and `site lost` names none. It showed at 1 Mbit/s and at 200 Mbit/s, with a round trip of 250 ms. At 150 kbit/s the wrong answer stood for 6 s.

**Cause** A peer is in contact from its first reply (`heard` in `internal/mesh/gossip/peer.go`), while its records follow in batches of 32 KB. `Shortfall` in `internal/mesh/expiry/counts.go` counts only the pending snapshots whose records have arrived.
So the figure is zero before the first batch, and between batches whose data the site already has. The link knows that the peer is ahead (`Link.confirmed`), but `status` does not use that.

**Fix** Each answer of a site says how many records it has. Those that have not arrived count under `ONLY THERE`, since each may be a snapshot, and the table then says "up to". So a script that waits for zero is right as it stands.

**Test** `TestOnlyThereIsNotZeroBeforeTheRecordsHaveArrived`.

**Cost** The figure is too high while records are on their way. It is as of the site's last answer, which may be some seconds old.
