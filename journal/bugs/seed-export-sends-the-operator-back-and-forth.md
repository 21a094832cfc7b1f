# `seed export` said for ever that full disks lacked snapshots

**Found by:** A model that wrote none of the code.

**Showed as:** Under placement rules each site named the other as having the rest.

**Cause:** It counted what the site lacks, and never looked at what the disks hold.

**Fix:** A finished export notes its snapshots on each disk. They count as held while all disks of that export are named.

**Test:** `TestSeedDisksFromTwoSharesAreSaidToBeComplete`.

**Cost:** 34 bytes a snapshot on each disk.
