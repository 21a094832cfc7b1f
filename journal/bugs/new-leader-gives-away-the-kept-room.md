# After its leader restarts, a site that takes no copies lets a second snapshot take the room of its own hosts.

**Found by:** A model that wrote none of the code, testing the fix of `full-site-stops-expiry`.

**Promise:** Snapshots for which a policy would expire others get half of the kept room, and only one at a time may take more (docs/runbook.md).

**Showed as:** s1 had let in one replacement of 20 MB, whose predecessor was in the trash for seven days. It had 25 MB free, and a second replacement waited. After a clean restart of the leader the second was let in too, which left 5 MB. Its own host's backup of 8 MB was then refused in two runs of three. After a restart of another node the second goes on waiting, and the backup is saved.

**Cause:** `tendRoom` in `internal/mesh/replicate/room.go` keeps `owed`, the snapshots whose room has yet to return, only in the leader's memory. A new leader begins with none, so `admit` takes all as repaid.

**Fix:** The leader records each loan of the kept room in the catalog before it fetches anything (`loans.go`), as it does the hurried snapshots. A restart used to be the only end of a loan that would never be repaid. Now one also ends if the replaced snapshot is held, or if no policy has expired it within a day.

**Test:** `TestANewLeaderKnowsWhatIsOwedToTheKeptRoom` in `internal/mesh/replicate`.

**Cost:** One catalog record of at most 5 KB for each replacement. Only the latest 64 loans are kept.
