# A new unreadable file was saved with a deleted file's content

**Found by:** A model that wrote none of the code.

**Kind:** wrong answer

**Promise:** A snapshot carries the last saved version of a file that it cannot read.

**Showed as:** A file was deleted, and a backup ran. A new, unreadable file then took the name, and the next snapshot had the deleted one in its place.

**Cause:** The search for the last version passed over every snapshot that lacked the name, as one from a night without the disk does.

**Fix:** A snapshot ends the search if it is older than the file, lists its folder in full, has other entries there, and shows the same mount points above it. In doubt the old version is still carried.

**Test:** `TestANewFileDoesNotGetTheContentOfADeletedOneWithItsName`.

**Cost:** None.
