# An image had the time of its device's node

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** `--overwrite if-changed` keeping the image of an earlier day.

**Cause.** Writes do not move that time.

**Fix.** An image gets the time of its backup. For older snapshots, `if-changed` reads every source under /dev.

**Test.** `test/e2e/testdata/host/restore-image-time.sh`.

**Cost.** Two snapshots of an unchanged device differ in that time.
