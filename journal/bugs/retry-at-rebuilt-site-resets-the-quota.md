# A retry at a rebuilding site erased what a host had used of its quota

**Found by** a model that wrote none of the code. Once the site was healthy, it took a whole quota more.

**Cause.** The leader read what its site had told the others only once, before that had come back, and then replaced it.

**Fix.** The leader merges that into the host's account whenever it uses the account, and tells the others nothing until it has their settings.

**Test.** `TestARetryAtARebuildingSiteKeepsTheQuota`.

**Cost.** One more read of a setting for each charge.
