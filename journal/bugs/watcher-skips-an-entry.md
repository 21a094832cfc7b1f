# The simulation's watcher skipped an entry

**Found by** The simulation, once, with `--world buckets --seeds 1008`.

**Showed as** A site seemed to have switched a bucket's tree while its journal held writes.

**Cause** The watcher marked an entry as seen before it read the state. While that read waited for a disk, another node passed the entry, so a switch and the write after it looked like one step. The product was right.

**Fix** Every node reads an entry until one has judged it. With the first reader delayed by 50 ms, the old watcher failed 14 of 16 seeds, and the new one raised this alarm in none. The mutation `switch-under-writes` is still found.

**Left open** With that delay, seed 1010 failed the check of linearizability on one PUT that got 404 after both sites had been destroyed. The check seems to allow that only if the site is not wiped again.

**Test** `TestEachEntryIsJudgedThoughItsFirstNodeIsOvertaken`.
