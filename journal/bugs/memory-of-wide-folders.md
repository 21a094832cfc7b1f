# A repeated backup of wide folders took over 256 MB

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** well over 300 MB for 40 folders of 15,000 files with names of 240 bytes.

**Cause.** Each open folder had its own allowance, by count: 16,384 names, three stretches of 1,024, and some 8,000 old entries decoded ahead. That was about 8 MB a folder, for each worker and each level.

**Fix.** Listings, stretches and decoding each have one budget of bytes for all open folders (`pool.Budget`). Nobody waits for it, so the walk can't deadlock.
A folder that is refused sorts its names through a file, takes short stretches, and reads a few old nodes at a time. The same backups now take 229 to 236 MB, garbage included.

**Test.** `TestWideFoldersShareTheirMemory`.

**Cost.** Beyond four wide folders at once, a host that has lost its cache needs more round trips for the others. A short stretch sees fewer old neighbours, and so may miss the base of a renamed file.
A folder that is refused still takes some hundreds of kilobytes, which [memory-of-nested-wide-folders](memory-of-nested-wide-folders.md) deals with.
