# An edit through a mapping that stayed open was missed

**Found by:** A model that wrote none of the code, testing the commands on a host.

**Showed as:** The next snapshot had the old bytes, with exit 0, also after the writer had ended.

**Cause:** Only the first write to a clean page moves the times. A page that was dirty during one backup could be changed after it without a trace.

**Fix:** Before it reads a file, the backup starts the writing back of its dirty pages, so that the next write moves the times. It does not wait: that would take a write error away from a program that opens the file later to sync it.
An overlay passes only a full sync down, so there a file that changed in the last day gets one. Reading every recently changed file once more would have doubled each night's reading.

**Test:** `TestEditThroughAMappingThatStaysOpen` in `internal/host/backup`.

**Cost:** One system call for each file that is read, and a second for a fresh one. Dirty pages reach the disk sooner. tmpfs has no clean pages, so such an edit is still missed there, as it is on other systems than Linux.
