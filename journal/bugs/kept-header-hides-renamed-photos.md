# Ransomware that slowly encrypts and renames photos is not noticed if its files begin with any known signature, and a policy expires every good snapshot

**Found by:** A model that wrote none of the code, testing retention and storage.

**Kind:** loss

**Promise:** Once files that don't compress give way to as many other bytes as a new kind of file in their folder, a policy keeps the last snapshot from before (docs/retention.md).

**Showed as:** Before each of 20 backups, five of 100 files `IMG_NNNN.jpg` became `IMG_NNNN.jpg.locked`, with noise after the first 64 bytes. Nothing was flagged, and `--keep-last 3` expired all four good snapshots. If the header is encrypted too, the last good one stays.
The same was lost when `zip -m -P PASSWORD` made an `IMG_NNNN.jpg.zip` of each.

**Cause:** `isCipher` in `internal/front/cipher.go` rejects every candidate that has a signature, so that archives may rotate. It does so even if the new name extends the old one, which that of a rotated archive never does. `Spoiling` then stays zero.

**How to avoid it:** Keep weekly and monthly snapshots as well, and a long trash period.

**Fix:** None yet.

**Test:** `test/known/retention/kept-header-hides-renamed-photos.py`
