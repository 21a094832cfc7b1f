# A node that had lost its data folder made the folder of a disk that was not mounted

**Found by** a model that wrote none of the code, reading the code of storage.

**Showed as** a disk that was `ok` and empty, with new shards on the file system under its mount point. The site took the real disk's shards for lost.

**Cause.** The list that tells a missing disk from a new one is in the data folder.

**Fix.** The note beside `node.toml` also says where each `--disk` was mounted. A disk that the list lacks is `missing` if nothing is mounted there. A new disk on the same mount point is still used without more ado.

**Test.** `TestWithTheDataFolderLostADiskThatIsNotMountedIsNotMade` and `TestANodeThatHasLostItsDataFolderKnowsWhereItsDisksWereMounted`.

**Cost.** None. A node that can't write beside `node.toml`, or has new credentials, has no such note and takes the folder for a new disk.
