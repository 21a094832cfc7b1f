# `gc` waited for the upkeep of the catalog's logs

**Found by** the drill, seed 430852.

**Showed as** 17 to 25 s in the step `release`, at sites that had just been rebuilt. Earlier drills had seen 49 and 51 s there, and had not traced them.

**Cause.** An operator's release worked off all of the catalog's background work first. After a rebuild that is a review and a trim, which pass over all records four times and free nothing.

**Fix.** It waits only for sorting, freeing and locks. The leader does the rest, and puts it off while the site still lacks history.

**Test.** `TestAnOperatorsReleaseLeavesTheUpkeepOfTheLogsToTheLeader`. The putting off has no test of its own.
