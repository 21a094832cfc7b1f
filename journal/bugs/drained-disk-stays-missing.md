# A disk that was drained and taken out stayed `missing`

**Found by:** A model that wrote none of the code.

**Showed as:** `status` asked for the disk until the node was restarted without its `--disk`.

**Cause:** A node remembers a removed disk while that is on its command line, so as not to take it for new, and it described every disk that it remembered.

**Fix:** It leaves out a removed disk that is gone, if it would otherwise have forgotten it.

**Test:** `TestADrainedDiskThatIsTakenOutIsNotMissing`.

**Cost:** None.
