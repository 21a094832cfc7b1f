# A root that lacks `CAP_FOWNER` left out other users' small files

**Found by:** A model that wrote none of the code, testing restores with fewer capabilities.

**Cause:** A small file is written without a name, given its owner, and then linked. With `fs.protected_hardlinks`, linking another user's file takes `CAP_FOWNER`.

**Fix:** A process that may give files away but lacks that capability writes them under a temporary name.

**Test:** `TestARootThatMayOnlyChangeOwnersRestoresEveryFile`.
