# A full site with a small capacity could not be collected

**Found by:** A search for [why a test failed now and then](stalls-keep-a-full-site-behind.md).

**Showed as:** A site with a `capacity` of 40 MiB has a snapshot of 12 MB, and its hosts fill it. A quarter of that snapshot becomes garbage. Each `gc` says that there is no room to copy live data, and frees nothing. The duplicates that a stalled node leaves have the same effect, and then the site never catches up.

**Cause:** A pack can go only once all that is live in it has been copied. The reserve for that is a tenth of `capacity`, and packs grew to 16 MiB whatever that was.

**Fix:** A node keeps its packs within seven eighths of its reserve. A larger reserve would have left such a site no room, and going past `capacity` would have broken its promise.

With smaller packs `TestAFullSiteCanBeCollected` failed, for a fault that any full site could meet: a wave filled the reserve with copies, and collection then tried other packs than those that it had emptied. Those are now dropped first.

**Not covered:** Packs from before `capacity` was lowered, packs that a node with a larger capacity wrote, and a file system below 128 MiB with no `capacity`. Raising `capacity` for one `gc` gets such a site going, as `gc` says.

**Test:** `TestAFullSiteWithASmallReserveCollectsWhatWasWrittenAtOnce` in `internal/snapshots/collect`. It repeats a collection [after a stalled write](late-shard-takes-a-tiny-reserve.md).

**Cost:** Smaller packs on a node with a `capacity` below 183 MiB.
