# A dead disk and two bad pages at different places halted a site that had every byte

**Found by:** A model that wrote none of the code, testing storage and repair.

**Kind:** broken promise

**Promise:** The site reads around bad pages and repairs them by itself. It stops repairing, and `snapshots` fails, only while more disks are missing than parity covers (docs/runbook.md, docs/promises.md).

**Showed as:** In a site of three, one node's disk went away. The two other copies of a pack then got 100 wrong bytes each, 200 kB apart. `status` said "1 packs lack more shards than parity makes up for". `snapshots` and `gc` exited 1, and a new disk in the old one's place was not taken into use, so the site's other pack stayed at one spare too. The snapshot restored whole by its ID, before and after `disk accept-loss`, so nothing had been lost. If the site has no other pack, the restore fails as well. With such a page in all three copies and no disk away, the site mends itself.

**Cause:** Read from the code. One bad page marks a whole shard as bad, so `Beyond` in `internal/site/roster/beyond.go` holds for the pack. `Halt` in `internal/site/store/absence.go` then blames any disk that is away, anywhere in the site, even one whose shards have all been rebuilt. While that lasts, `plan` in `internal/site/repair/plan.go` does not even try to read the pack page by page, which would succeed and give nothing up. `Vouch` fails the listing for the same reason. With 81cd221 repair halts too, but `snapshots` and `gc` work.

**Fix:** A halt now only keeps packs from being given up. Repair asks the holders of a pack's bad shards for one byte each, and if enough shards are there, it reads the pack page by page and stores new ones.
A shape whose packs can't be mended rests for 30 s, or until the halt ends. The blame on a disk that no pack needs is [a bug of its own](dead-disk-kept-damage-from-being-fetched.md).

**Test:** `TestAPackIsMendedFromItsGoodPagesWhileADiskIsAway`.

**Cost:** A halted site reads a batch of its damaged packs twice a minute, and `check --read-data` waits 10 s there for repair before it fails.
