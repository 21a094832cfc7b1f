# A site with a smaller node filled up with no forecast or alert

**Found by** a model that wrote none of the code, testing racks and full sites.

**Showed as** a forecast of 80 days, a week before a site of three refused backups. Once it was full, over three quarters of its space were said to be free.

**Cause.** The site's free space was the sum of its nodes', although a pack needs room on three of them.

**Fix.** `stripe.Usable` counts only the room in which packs can be placed. The forecast and both alerts go by that. See [room](../room.md).

**Test.** `TestTheFreeRoomOfASiteIsWhatItGoesOnToUse`.

**Cost.** The site's free bytes can be less than the sum of its nodes'.
