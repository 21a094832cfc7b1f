# A node did not say that its neighbours ran another version

**Found by** the test of upgrades, the first time that it ran from 81cd221.

**Showed as** an upgraded node that only said that its site had no leader, and advised `node recover`.

**Cause.** Only a call in the first release's HTTP made a node log the reason. Later versions find out in the handshake, where the caller logged nothing.

**Fix.** A node warns once a minute when one of its own calls meets another version.

**Test.** `TestAMeshIsUpgradedOneSiteAtATimeAmidBackups`, which `test/upgrades` now runs in CI from both earlier releases.

**Cost.** None.
