# `dump --target` replaced the disk of a guest that had started meanwhile

**Found by** a model that wrote none of the code.

**Showed as** exit 0, and a guest that wrote to a deleted file.

**Cause.** The file's users were looked for only before the dump.

**Fix.** The dump looks again just before the rename, also if the file was missing at first. A guest that starts between that look and the rename breaks [a lease](../proof-of-idleness.md), and gets its name back.

**Test.** `TestADumpFailsIfAWriterHasComeMeanwhile`, `TestAGuestThatStartsJustBeforeTheRenameKeepsItsDisk`.

**Cost.** One more look at the host's processes.
