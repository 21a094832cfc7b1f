# A site lost whole buckets if just one data folder survived

**Found by** a model that wrote none of the code.

**Showed as** 503 for every object, old ones too, after `node recover` with all disks intact. Had every data folder been lost, nothing would have been.

**Cause.** A seal replaced the last one while its list of keys was only in the data folders. The disks' copies of the catalog stay behind such an entry, but a surviving log has it.

**Fix.** A seal waits until the disks have its list of keys. If they refuse, it goes on, since only a seal frees room or takes writes to another site.

**Test.** `TestASealWaitsUntilTheDisksHaveItsKeysUnlessTheyRefuse`.

**Cost.** With `--disk`, each seal and merge waits for one more round of the disks.
