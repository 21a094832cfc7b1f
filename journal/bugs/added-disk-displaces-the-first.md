# A disk that was added made its node drop the first one

**Found by** A model that wrote none of the code, testing the operator's tools.

**Showed as** A node that kept its shards in the data folder got a second disk, and the `--disk` option that `disk add` advises. At its next start it emptied and
forgot the first.

**Cause** Any `--disk` took the place of the data folder's `shards/`.

**Fix** Only one that did not come by `disk add` does.

**Test** `TestADiskThatWasAddedStaysAnAdditionOnceItIsGiven`.

**Cost** To move off the data folder after `disk add`, one must `disk remove` its `shards/`.
