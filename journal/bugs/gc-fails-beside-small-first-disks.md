# Beside first disks that were too small, collection failed or kept garbage silently

**Found by** A model that wrote none of the code.

**Showed as** `gc` failed and asked for a disk if hosts had stored some chunks twice. Otherwise it left garbage in the data folders, and gave no reason.

**Cause** [An earlier fix](gc-keeps-the-twin-in-the-data-folder.md) failed the proof for a whole batch of packs if one twin had no room on the disks. [Another](gc-fills-a-small-added-disk.md) passed over packs without a word.

**Fix** Only the pack whose twin has no room goes without a proof. It waits in the queue, and the sweep goes on. In both cases the collection says that garbage waits for a disk, and is repeated by itself.

To report the failure as a full site would have been shorter. But a sweep gives up after eight such packs, and takes duplicates first, so they could have kept other garbage for good.

**Test** `TestCollectionGoesOnPastDuplicatesWhoseTwinsHaveNoRoomOnTheDisks` and `TestCollectionCopiesNothingFromTheDataFoldersOntoDisksThatAreTooSmall`.

**Cost** Until such a site has enough disks, it collects as often as one that has left garbage for running work.
