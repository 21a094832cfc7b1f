# A `dump --target` that failed emptied the file behind a symlink

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** exit 1, and a live file of 0 bytes.

**Cause.** A link's file was opened with `O_TRUNC` before there was anything to write.

**Fix.** It is replaced like any other file, once the new one is whole. A replaced file now also keeps its owner, ACL and mode, where it had become root's and 600.

**Test.** `TestAsAnAdministratorWould/overwriting`.

**Cost.** None.
