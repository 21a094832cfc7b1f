# A file was not restored if the snapshot had its temporary name too

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** exit 1 and "another program changed it".

**Cause.** A saved leftover of an interrupted restore had the name that the file was written under.

**Fix.** Such an entry waits for the earlier ones of its folder, and later ones get another temporary name.

**Test.** `TestSnapshotThatHoldsATemporaryName`.

**Cost.** None.
