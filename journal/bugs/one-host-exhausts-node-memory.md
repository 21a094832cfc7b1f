# One backup by one host took a node past its promised memory

**Found by** A model that wrote none of the code, testing access.

**Showed as** 4,000 nested folders, each with a file of 960 KB of attributes, took a node past 2 GiB.

**Cause** A file's step in `manifest.Diff` kept its whole entry while deeper folders were entered.

**Fix** A step holds a copy of the entry without attributes. The node now peaks at about 200 MiB.

**Test** `TestFilesThatWaitInADiffHoldNoAttributes`.

**Cost** One more allocation for each changed file.
