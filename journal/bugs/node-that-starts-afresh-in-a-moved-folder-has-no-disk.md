# A node that started afresh in a moved data folder had no disk

**Found by** CI, in `TestWhatEarlierReleasesStoredStillOpens` with the sample of release 0.6.

**Showed as** The site never got healthy. One node called its `shards` folder missing, and logged "no disk has taken the shards that are on flash". The first guess, today's change to settling, was wrong: that only reported it.

**Cause** The node found its state damaged at its first start in a new place. `SetAside` looked for the default disk in `disks.json` under the new path, where it was still under the old one, and so made no empty folder. The store then renamed the entry, and waited for that folder.

The damage came from the test. It deletes a node's state so that the node applies its whole log, but this sample's logs are cut at entries 10 and 11, probably by `dropEarlierFormats`. No crash leaves a cut log without state, and the node was right to refuse it.

**Fix** `SetAside` follows the move as the store does. The test puts the cut entries back from Pebble's write-ahead log, so the node still applies every entry that the old release wrote. Its checks and the sample are unchanged.

**Test** `TestANodeThatStartsAfreshInAMovedDataFolderHasItsFirstDisk`.
