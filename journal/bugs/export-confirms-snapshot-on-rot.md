# `export` confirmed a snapshot that the archive could not restore

**Found by** a model that wrote none of the code.

**How it showed.** One sector of an archive had rotted. The export of a later snapshot of the same files exited 0, and the archive gave back 40 of its 41 files.

**Cause.** The export believed the archive's trailers, and read none of the data that it reused.

**Fix.** It notes where the trailers place each chunk, and opens that block when a snapshot needs the chunk. It writes the chunk again if no copy opens. Reading the whole archive, as `--repair` does, would have made each export cost as much as all before it.

**Test.** `TestAnExportBuildsOnNoRot` in `test/offline`.

**Cost.** An export reads the stored size of its snapshots from the archive once. Its scratch space grows from about 30 to about 100 bytes a chunk.
