# A batch could store a chunk as a patch on another host's

**Found by** the model that wrote [batches](../batches-of-snapshots.md), on reading them again. No release has it.

**Showed as** a test in which one host's file was stored as patches on another host's packs. Every byte read back right.

**Cause.** A delta may use any base of its segment, and a batch's segments mixed hosts. Nothing that is stored may depend on another host's chunk.

**Fix.** A host whose edits are worth storing as patches gets segments of its own. The others share segments whose chunks are stored whole.

**Test.** `TestABatchStoresNoPatchOnAnotherHostsChunk`.

**Cost.** One more request for each host with over 512 KiB of edited chunks in a batch.
