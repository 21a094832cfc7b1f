# As a site filled, its newest backups went into one rack

**Found by** a model that wrote none of the code, testing racks and full sites.

**Showed as** backups that could not be restored without rack a, at a healthy site of ten equal nodes in racks of 4, 3 and 3.

**Cause.** The smaller racks filled first. The width of a pack came from the racks of all members, but its holders from the nodes that still had room. Repair chose holders in the same way when it coded a pack anew.

**Fix.** The width comes from the racks that have room, and the site is full when no width outlasts a rack. Repair gives no safe pack a layout that is unsafe. See [room](../room.md).

**Test.** `TestEveryPackOfAFillingSiteOutlastsARack` and `TestNoMoveLeavesAPackToBeLostWithARack`.

**Cost.** The last packs of a site take more space, and room that only one rack has is not used.
