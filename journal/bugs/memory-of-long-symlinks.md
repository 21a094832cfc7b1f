# A backup of symlinks with long targets takes over 256 MB.

**Kind** broken promise

**Status** open

**Found by** a model that wrote none of the code, testing the host's commands

**Promise** A backup stays under 256 MB of memory.

**Showed as** 90,000 symlinks with targets of 4,000 bytes, in 30 folders, took 322 MB at the first backup and 503 MB at the second. With targets of 40 bytes they took 106 and 143 MB.

**Cause** Stretches and decoded batches in `internal/host/backup` are bounded by their number of entries and the bytes of their attributes. The targets of links are not counted.

**Right result** Count a link's target as attributes are counted.

**How to avoid it** Back up fewer such folders at once.

**Test** `test/known/host/memory-of-long-symlinks.sh`
