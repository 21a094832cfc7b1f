# Stopping a full node let in data that could never get its second spare

**Found by** a model that wrote none of the code, testing racks and full sites.

**Showed as** a full site of three that fetched its whole backlog while its full node was stopped. It then stayed unhealthy, so a rolling restart could not go on.

**Cause.** A node that was down counted as having room, whatever it had last reported.

**Fix.** It counts with the room that it last reported, less its share of what the site has gained since, or plus its share of what the site has freed. See [room](../room.md).

**Test.** `TestASiteGainsNoRoomWhileItsSmallestNodeIsDown` and `TestNoPackIsWrittenThatRoomWouldKeepAtOneSpare`. The second used to demand the bug.

**Cost.** A full site stays full when it loses its full node, until it frees room or the node is replaced.
