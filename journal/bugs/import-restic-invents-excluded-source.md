# import-restic stored a second copy of everything under a source that was excluded

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** the whole tree under `srv/cache`, with exit 0.

**Cause.** A path that restic recorded and did not save was taken for `.`.

**Fix.** Such a path is passed over, by the rule in [import-restic-keeps-one-subfolder](import-restic-keeps-one-subfolder.md).

**Test.** `TestAsAnAdministratorWould/restic`.

**Cost.** None.
