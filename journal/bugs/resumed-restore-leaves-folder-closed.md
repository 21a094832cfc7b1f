# After a killed restore, made-up folders stayed at mode 700

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** files that only root could reach.

**Cause.** A folder got its mode last, and a made-up one that exists is left alone.

**Fix.** Such a folder gets its metadata under a temporary name, before it gets its own.

**Test.** `TestMadeUpFolderHasItsModeFromTheStart`.

**Cost.** None.
