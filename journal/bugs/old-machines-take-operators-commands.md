# Once the old machines of a rebuilt site are back, commands such as `disk add` go to them or to the new ones at random, and exit 0

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Promise:** `disk add` gives the named node of the site a disk. Old machines stand down once they hear of the new ones (docs/disaster.md).

**Showed as:** s0 is rebuilt at new addresses, and its old machines return and stand down. With `KIT/admin.profile`, about half of 16 `disk add s0-1` commands say "s0-1 now uses" with no warning, and are carried out on the old machine. `status --site s0` answers now for one set and now for the other. A host that has run `credential renew`, as the message asks, is still turned away by the old machines now and then.

**Cause:** `Profile.Learn` drops no address, so the profile in the kit and every profile that is issued or renewed from an old one have both sets, and the client takes any that answers. The handlers in `internal/admin/membership` do not ask `Catalog.MaySpeak`.

**Fix** Old machines refuse changes of nodes and disks. A call that gets such a refusal asks each of the site's other addresses once before it gives up. `status` still answers at either set, and the old one says what it is. This was not enough: see old-machines-answer-for-the-site.md.

**Test** `TestTheOldMachinesOfARebuiltSiteHandOverAndStandDown`.

**Cost** A call to a site that really is retired asks all its nodes.
