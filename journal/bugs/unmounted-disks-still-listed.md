# A site listed snapshots whose disks were unmounted

**Found by** a model that wrote none of the code, testing storage.

**Showed as** a `snapshots` that listed, without a word, what `restore` then refused.

**Cause.** Only reads asked whether disks were away.

**Fix.** A listing fails, and names the disks, if one of its hosts uses a pack of which too few shards are there (`store.Vouch`). Leaving the snapshots out would have told scripts that they don't exist.
The pack table knows which hosts use each pack, so the listing of a host whose data is there still works, as does a restore by ID or of `latest`.

**Test.** `TestASiteListsNothingThatIsAwayAndAllOfItOnceTheDisksReturn`, `TestTheIndexGoesOnPastAPackThatIsAway`.

**Cost.** Meanwhile such a host's sound snapshots can't be listed at that site either. Telling them apart would take a walk of each.
