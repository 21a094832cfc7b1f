# A disk whose file system had died was shown as ok

**Found by** A model that wrote none of the code, testing storage.

**Showed as** 75 s after the ext4 file systems of two nodes shut down, the site was healthy, with two spares.

**Cause** An idle node only examined each disk's label, which the kernel answers from its cache. A failure to open a volume did not count as a failed read. And the
samples by which a disk was judged could fall into holes, which are read without the disk.

**Fix** Every two seconds a node reads one page of a live record from each disk, past the cache, and makes a file without a name there. Failed opens count, and the
samples are of live records. A file that alone can't be opened for a fault of the medium counts as rotten. With any other error its shards are out of reach and not
lost, and `status` names the file's disk.
At first any error took the disk out of use, and two older tests showed that its shards then passed for gone.

**Test** `TestADeadFileSystemIsFoundWhileNobodyUsesIt`, `TestShardsThatFailForAnUnknownReasonAreDoubtedButNeverGone`,
`TestAFileThatCannotBeOpenedIsRottenOrElseReported` and `TestADiskWhoseFilesWereCutShortHasNotFailed`.

**Cost** One seek and one change to the file system's journal for each disk every two seconds, which is about 1% of a spindle's time.
