# One host's batch deletes cut off other hosts' uploads while memory was free

**Found by:** A model that wrote none of the code, testing the fix for [slow hosts](slow-hosts-stop-the-site.md). That fix caused it, and no release had it.

**Showed as:** Beside 16 batch deletes of one host, 140 of 900 slow uploads failed, with half of the memory for S3 free.

**Cause:** A request took the places of slow ones whenever it was refused, even if only its owner's share had refused it. And an owner counted as modest by its number of requests, of which each may be as large as twenty transfers.

**Fix:** Free memory is taken first, and only an owner with under 8 MiB takes the places of others.

**Test:** `TestNobodyIsCutOffWhileThereIsMemoryToSpare` in `internal/s3`.

**Cost:** None.
