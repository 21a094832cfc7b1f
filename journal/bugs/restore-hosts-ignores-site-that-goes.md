# If a site goes down while `restore-hosts` runs, the hosts whose newest backup only it has get an older one, as `restored`, with exit 0 and no warning.

**Found by:** A model that wrote none of the code, testing `restore-hosts` under faults.

**Promise:** `restored` means "The newest snapshot is back", and "An older one is back, because no reachable site has the newest" is `stale`, with exit 1 (docs/disaster.md).

**Showed as:** Three hosts had backed up at `s1` while it was cut off from `s0`. `restore-hosts` reached both and learnt of those snapshots. `s1` was killed while another host was being restored from `s0`. All three then got the day before from `s0`, as `restored`, with exit 0, nothing on standard error and an empty `unreachable_sites`.

**Cause:** `Fleet.locate` in `internal/host/latest/fleet.go` knows that `job` is newer than what it found, but sets `missed` only if some site has been dropped as unreachable. `poll` gives up on the other sites three seconds after the first answer, and a call needs longer than that to declare a site unreachable which has answered before. So the site is never dropped, and its silence counts for nothing. By the code, a site that is only slow for three seconds has the same effect.

**Fix** The poll waits for a site that is known to have had a newer snapshot, as it does for one that another site names. If such a site gives no answer, for whatever reason, the host is `stale`.

**Test** `TestAFleetsRestoreWaitsForTheSiteThatHadTheNewest`.

**Cost** The first host that needs a site which has gone waits until that is found to be unreachable.
