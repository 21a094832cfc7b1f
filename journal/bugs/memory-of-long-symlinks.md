# A backup of symlinks with long targets took over 256 MB

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** 322 and 503 MB for two backups of 90,000 symlinks with targets of 4,000 bytes.

**Cause.** Only attributes counted as what makes an entry large. New entries kept their targets while they waited, and so did the old ones, whose targets nothing reads.

**Fix.** `Entry.Bulk` counts both. A long target waits in the temporary file, as long attributes do, and an old entry drops its target. The batches of restore and dump count targets too.
The same backups now take 243 and 241 MB, most of it garbage that the collector leaves until it nears its limit.

**Test.** `TestOpenFoldersHoldNoLongTargets`, which measures the live heap while every folder is open.

**Cost.** A write and a read of a temporary file for each target of over 1 KiB.
