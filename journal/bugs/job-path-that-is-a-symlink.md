# A central job whose path was a symlink saved only the link, and the centre heard `saved`

**Found by:** A model that wrote none of the code.

**How it showed:** With `/srv` a link to another disk, `--path /srv` saved no data.

**Cause:** The backup says so in a notice, which only the host's journal gets.

**Fix:** A path that the job names without a wildcard makes the run partial, if it is a link to something that exists and lies in none of the job's sources.

**Test:** `TestACentralJobsPathThatIsASymlinkMakesItPartial`.
