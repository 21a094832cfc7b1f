# The check before a wipe passed while the disks had an only copy

**Found by** a model that wrote none of the code.

**Showed as** 0 under `ONLY THERE` and no warning, while the site's own `status` named "the only copy of 1 snapshot".

**Cause.** The count went by the catalog, unread records and unsealed writes. Only `site lost` asked about the disks. Old machines did not ask themselves either, and said "stop them for good".

**Fix.** A site's replies say whether any node has folders or files outside the catalog. `status` then asks that site, counts one, and repeats its words. No answer counts as one too. See [what is safe to wipe](../safe-to-wipe.md).

**Test.** `TestNoCheckLetsAFolderFromBeforeARebuildBeWiped`.

**Cost.** While another site has such folders, `status` makes one call across the WAN, of two seconds at most.
