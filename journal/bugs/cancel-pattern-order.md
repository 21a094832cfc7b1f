# A `!` pattern cancelled nothing if another option gave it

**Found by:** A model that wrote none of the code, testing the commands on a host.

**Showed as:** `--exclude '*.log' --exclude-file rules` left out audit.log, though the file had `!audit.log`.

**Cause:** Each of the four options had a list of its own, and the lists were joined in a fixed order.

**Fix:** They fill one list, in the order given. In a config file that is the order of the keys: the shared ones, then the job's, and then the command line. `restore` takes its patterns in the same way.

**Test:** `test/e2e/testdata/host/patterns.sh`.

**Cost:** A `!` pattern that was written before the file that it cancels must move behind it.
