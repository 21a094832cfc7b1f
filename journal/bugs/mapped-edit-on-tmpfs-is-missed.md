# A backup misses an edit that is made through a lasting mapping of a file on tmpfs, and exits 0.

**Found by:** Reading the code.

**Showed as:** The second backup had the file as it was before the edit.

**Cause:** tmpfs writes no page back, so a page that is mapped and dirty never faults again, and the file's times stay.

**Fix** Files on tmpfs are read at every backup. Looking for mappings instead would not do, since one may come and go between two backups.

**Test** `test/e2e/testdata/host/mapped-tmpfs.sh`.

**Cost** Those reads, which are from memory. A benchmark whose hosts' files are in `/dev/shm` no longer shows what an unchanged file costs, and the tests of unchanged files need a temporary folder on a disk.
