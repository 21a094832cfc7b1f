# A long backup was confirmed on rot in packs that were newer than its start

**Found by** A model that wrote none of the code, reading the commit's check.

**Showed as** A slow dump reused what another host had stored meanwhile, of which a page had rotted on two nodes. It exited 0, and did not survive the loss of the third.

**Cause** The check trusted every pack from after the backup's start as just written, although a backup may run for days.

**Fix** Such a pack is [trusted only](../rot.md#no-limit-after-all) if it is under an hour old, and no snapshot uses it yet.

**Test** `TestALongBackupTrustsOnlyFreshPacksOfItsOwn`.

**Cost** A backup that runs for over an hour has its earlier data read once more. So has one whose commit reaches a node that started during it.
