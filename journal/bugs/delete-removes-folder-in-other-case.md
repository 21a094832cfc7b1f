# Where names ignore case, `restore --delete` removed files that the backup had excluded

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** a folder that was removed with its excluded files on exFAT, after a rename from `Photos` to `photos`.

**Cause.** The folder was opened under the snapshot's spelling, and only that spelling was spared.

**Fix.** If a name that must stay is found and not listed, nothing is deleted beside it, and a warning says so. Comparing inodes was not relied on, since a FUSE file system may number each spelling anew.

**Test.** `TestAsAnAdministratorWould/overwriting`.

**Cost.** None.
