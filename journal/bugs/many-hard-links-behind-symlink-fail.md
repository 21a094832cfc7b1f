# Behind a symlink, a restore of over 50,000 hard-linked files failed

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** "not a directory" for most second names.

**Cause.** Kept symlinks were found by pointer, and paths that come back from disk are new values.

**Fix.** They are found by their paths.

**Test.** `TestManyHardLinksBehindASymlink`.

**Cost.** None.
