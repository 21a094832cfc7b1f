# `latest` gave the earlier sibling although the host kept its cache

**Found by** a model that wrote none of the code, testing the mesh

**Showed as** During a cut a host backed up at one site with an extra path, and then at another with its usual paths. `latest` was the first.

**Cause** The host named its last snapshot of the same paths. The second site knew that one, and so did not overtake.

**Fix** The host's cache keeps the Order of the dataset's last snapshot, and the site moves its Lamport clock past that when a backup begins. A host's word can move the clock only so far, so that none can exhaust it.

**Test** `TestTheLaterSiblingIsLatestWhateverItsPaths`

**Cost** A file of 12 bytes in the cache of each dataset.
