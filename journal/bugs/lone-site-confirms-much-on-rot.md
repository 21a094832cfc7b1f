# A lone site confirmed a large backup on rotten data

**Found by** A model that wrote none of the code.

**Showed as** A dump of 2.2 GB was sent again while its old shards had rotted on two nodes. The backup exited 0, and did not survive the loss of a third node.

**Cause** A commit checked reused data only up to 2 GiB, and left the rest to the scrub.

**Fix** It checks all of it, in steps of 2 GiB. It goes on after a step that finds rot, so that one more try allows for all of that.

**Test** `TestACommitChecksAllThatItReusesHoweverMuch`.

**Cost** At a site that is alone or cut off, each commit has the nodes read every shard under the snapshot. [We computed](backup-confirmed-on-silent-rot.md) 36 hours for one of Halvard's nights, so such a site would not finish its night. A site whose base another site lists pays nothing.
