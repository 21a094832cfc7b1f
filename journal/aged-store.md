# Three collections at Halvard's counts

## The question

**At 2.7 billion chunks in 12 million packs, do three collections in a row finish, beside nights that never stop and a lost disk?**
[Two earlier runs](full-counts.md) never saw a sweep end. Each spent over an hour filling the store through the front door.

One machine can't say. A chunk takes 190 bytes of index and 255 of shards, so the store has 1.2 TB. A machine offers 24 GB of disk and 32 GB of memory.
With the index and the state on its disk, and the shards and the state's copies in memory, 44 machines are the fewest that leave a node its 4 GB.

The targets are at most 1.25 times the live bytes stored, three hours of the spindles for each collection, one pass of weighing, a small backup at most 1.5 times as slow beside a collection,
commits again 3 s after a disk is lost and 45 s after a power cut, and 2 GB for a node besides its cache.
