# Hard links came apart if a folder was in the snapshot twice

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** two files in place of one, after a bind mount.

**Cause.** A file was forgotten after as many names as it had links.

**Fix.** None is forgotten. They go to disk beyond 50,000, as before.

**Test.** `TestNamesThatAreFarApartFindEachOther`, which demanded that the table end up empty. It now demands that a fourth name is found, and that memory stays within the same bound.

**Cost.** More restores use the temporary file.
