# `diff` showed the files of an unreadable folder as removed

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** `-` for each file, and `+` in the other direction.

**Cause.** It did not remember that a folder above was not read.

**Fix.** What is missing below such a folder is shown as `?`, and not counted.

**Test.** `test/e2e/testdata/host/restore-unread.sh`.

**Cost.** None.
