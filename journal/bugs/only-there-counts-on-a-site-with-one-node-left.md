# `ONLY THERE` and `seed export` count on a destroyed site while one of its nodes still runs

**Kind:** wrong answer

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Promise:** A site may be wiped once `status` at another shows no snapshots under `ONLY THERE` (docs/promises.md).

**Showed as:** s0 is behind, and lacks a snapshot that s1 and s2 have. Four of the five nodes of s2 are destroyed, and its copy with them. `status` at s0 has no warning, calls s2 in contact, and shows `0 snapshots` for s1. Both are rebuilt, and the snapshot is lost. If the fifth node goes too, the figure is 1.
In the same state, `seed export` for such a site wrote 0 B and said that the disks hold what it lacks. `report` was right. The contact ended six seconds after the next backup at s0. 308c68d shows the same figure.
The [old machines of a rebuilt site](old-machines-count-on-a-destroyed-site.md) count on such a site too. For the first eight seconds after their start they say to stop them for good, and doing so then lost the snapshot in four runs of four.

**Cause:** `mayAnswer` in `internal/mesh/gossip` lets a node that has no leader speak for its site. `serve` answers an exchange without records from its own state, so `peer.heard` keeps the contact up until there is a record to send. [The earlier fix](only-there-counts-on-a-destroyed-site.md) goes by that contact.

**Fix:** Each reply says whether its node has a leader. `status`, `site list`, `seed export` and old machines go by `Contact.Serving`, to which a site is out of contact until a node with a leader has answered, and again once only others have for six seconds. A link leaves a node that has no leader for the next.

**Test:** `TestASiteWithOneNodeLeftIsHeardButNotCountedOn` and `TestALinkLeavesANodeThatIsCutOffFromItsSite` in `internal/mesh/gossip`. `ONLY THERE`, `seed export` and the old machines were each right in one run on real processes.

**Cost:** A site that has no leader for six seconds is called out of contact, and the links to it reconnect after each reply. As with a site that falls silent, its copies still count for about ten seconds after the loss.

**Wrong guesses:** Having `serve` refuse, which was read through and not built. `site lost` goes by the link to learn that a retired site still runs, and the last node may have records that no other site has. So the link stays up.
