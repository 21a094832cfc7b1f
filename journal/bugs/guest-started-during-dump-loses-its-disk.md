# `dump --target` replaced the disk of a guest that had started meanwhile

**Found by** a model that wrote none of the code.

**Showed as** exit 0, and a guest that wrote to a deleted file.

**Cause.** The file's users were looked for only before the dump.

**Fix.** The dump looks again just before the rename, also if the file was missing at first. A guest that starts between that look and the rename is still missed, as `TestKnownBugAGuestThatStartsJustBeforeTheRenameLosesItsDisk` shows.

**Test.** `TestADumpFailsIfAWriterHasComeMeanwhile`.

**Cost.** One more look at the host's processes.
