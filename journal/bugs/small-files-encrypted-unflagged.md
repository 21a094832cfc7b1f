# Small files that were encrypted in place were never flagged

**Found by:** A model that wrote none of the code, testing retention.

**Showed as:** 300 files of 40 KB became noise without a flag, and `--keep-last 3` expired every good snapshot.

**Cause:** A chunk counted as edited if it ended like the old one. A file's only chunk has no such mark, so all ended alike.

**Fix:** The manifest can't tell, so the site reads a sample of the changed chunks, and looks for pieces of each in its successor. Counting them all as lost would flag a host that edits every small file.

**Test:** `TestWhatEachNightIsTakenFor` in `internal/front`.

**Cost:** Every commit compares the two manifests once more. If over a sixteenth has changed, it reads up to about 400 chunks for each snapshot that it is compared with, and twice that if the loss looks sudden.
