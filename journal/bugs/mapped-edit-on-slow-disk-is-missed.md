# An edit through a mapping is missed if the disk was busy with that page

**Found by:** A model that wrote none of the code.

**Kind:** loss

**Promise:** On Linux no edit of a mapped file is missed.

**Showed as:** Every later backup restored the bytes from before the edit.

**Cause:** `sync_file_range` passes over a page that is being written, so it stayed writable, and the next edit moved no time.

**Fix:** If a page is still dirty after that call, the file is compared with a second reading, and is read again by the next backup.

**Test:** `TestAnEditOfAMappedPageThatTheDiskWasWritingIsSaved`.

**Cost:** Where `cachestat` is refused, as before Linux 6.5, that applies to each file that changed in the last five minutes.
