# A disk's folder that goes while the node looks at it is made again, empty

**Found by** Running all packages again and again beside other work.

**Showed as** `TestAPackIsMendedFromItsGoodPagesWhileADiskIsAway` gave up waiting for a deleted disk to be missed, once. It did not repeat in 120 starved runs, so that this race was its cause is an inference.

**Cause** `probe` saw the disk's label, and then made the volumes' folder with its parents if that was not there. A disk that went between the two got its label back, and passed for working.

**Fix** `probe` looks for the folder before the label, and makes it only if it was missing then.

**Test** `TestADiskThatGoesWhileItIsLookedAtIsNotMadeAgain`.

**Cost** None.
