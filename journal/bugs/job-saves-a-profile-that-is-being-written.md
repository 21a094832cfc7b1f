# A central job saved a profile that was written between its check and its reading

**Found by:** A model that wrote none of the code.

**How it showed:** A file server held a lease on an empty file, and wrote an administrator's profile when the job opened it. A restorer of that host then set a quota with it.

**Cause:** The check opened and read the file by itself, by the size from the listing, and let it pass on any error. The reading opened it again.

**Fix:** Each reading first takes up to 2 MiB of the open file into memory, checks those bytes, and saves from that copy. An error in that is an error of the reading.

**Test:** `TestACentralJobLeavesOutACredentialThatArrivesAsTheFileIsOpened`.

**Cost:** One more copy in memory of each file's first 2 MiB, and a buffer of that size for each worker. One open and one read fewer.
