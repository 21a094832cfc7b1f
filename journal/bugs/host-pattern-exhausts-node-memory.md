# A host's `--dataset` pattern of 4 KB took a node past its promised memory

**Found by** A model that wrote none of the code, testing access.

**Showed as** 24 `ls latest` took a node past 2 GiB.

**Cause** A pattern's braces were bounded by the number of choices, and not by their bytes, and it was compiled for each dataset.

**Fix** An expansion of over 256 KiB is refused, and a process compiles one pattern at a time and keeps it.

**Test** `TestAPatternCostsLittleHoweverItIsWritten`.

**Cost** None.
