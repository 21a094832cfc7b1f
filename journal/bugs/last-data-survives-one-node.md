# The last backups of a filling site got only one spare, and kept it

**Found by** a model that wrote none of the code, testing storage.

**Showed as** 2 of 9 confirmed backups lost with two nodes, at a site where one node had a little less room.

**Cause.** A pack went on any two nodes that had room, as it does while a node is down. But a full node never takes its shard later.

**Fix.** A write is refused if a node has only its reserve left and fewer than three others can hold the pack. A shard that a node refuses at the last moment is rebuilt in that reserve.
A node whose reserve has gone too, because something else has filled its disk, still counts as away.

**Test.** `TestNoPackIsWrittenThatRoomWouldKeepAtOneSpare`.

**Cost.** A site of three is full as soon as one node is.
