# An upgraded node forgot its old disk if that was not mounted

**Found by** A model that wrote none of the code, testing the operator's tools.

**Showed as** With the old disks mounted 15 s late, every disk was `ok`, repair did not halt, and the snapshot was reported as lost.

**Cause** An absent disk was forgotten if no volume was missing, and the first release had files. The same happened to a disk that went away in the middle of its
conversion.

**Fix** `disks.json` notes which disk has such files, or should have. It stays `missing` until it returns, or the operator runs `disk remove`.

**Test** `TestAnUpgradeWaitsForTheFirstReleasesDisk` and `TestADiskThatGoesDuringItsConversionIsNotForgotten`.

**Cost** None.
