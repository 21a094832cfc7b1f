# Copies took all the room of a site with a smaller node

**Found by** a model that wrote none of the code, testing racks and full sites.

**Showed as** a refused first backup of the site's own host, after copies had left its nodes 0, 270 and 270 MB.

**Cause.** The room that a site keeps for its own hosts was measured by a second plain sum of the nodes' free bytes.

**Fix.** It is measured by `stripe.Usable` too. See [room](../room.md).

**Test.** `TestCopiesLeaveRoomOnTheSmallestNode`.

**Cost.** None.
