# The data folders filled without a warning, and the whole site stopped

**Found by** a model that wrote none of the code, testing a site's failures.

**Showed as** a healthy site with data folders 98% full. Then backups and restores hung on every node.

**Cause.** Only the disks' room was measured. All nodes hold the same state and as much index, so they fill together, and they went on taking backups until their logs had used up the 16 MiB that each sets aside.

**Fix.** A node reports the room in its data folder. The site warns at a fifth. At a fiftieth the node takes no new data, by the same `Space.Takes` that decides whether its disks do, so the rest is left to the log.

Setting more aside was not built. Compactions don't get that space, so the log would stall on its first level before it had used much more. Serving restores with no log at all would need reads that skip the barrier, the pin and the audit entry.

**Test.** `storage/data-folders-fill-without-warning`.

**Still open.** In `storage/full-data-folders-stop-restores`, other files take every free byte five times a second. Restores stopped after six backups. With the fix they outlasted all twelve at first, but stopped after eight in a slower run, so that script is now a known issue's. It mostly outlasted its twelve backups, so it now makes up to 45 smaller ones, and takes the free bytes twenty times a second. In two such runs restores stopped after 22.

**Cost.** A site whose data folders are 98% full refuses backups that it might have taken.
