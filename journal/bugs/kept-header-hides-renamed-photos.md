# Ransomware that slowly encrypts and renames photos is not noticed if its files begin with any known signature, and a policy expires every good snapshot

**Found by:** A model that wrote none of the code, testing retention and storage.

**Promise:** Once files that don't compress give way to as many other bytes as a new kind of file in their folder, a policy keeps the last snapshot from before (docs/retention.md).

**Showed as:** Before each of 20 backups, five of 100 files `IMG_NNNN.jpg` became `IMG_NNNN.jpg.locked`, with noise after the first 64 bytes. Nothing was flagged, and `--keep-last 3` expired all four good snapshots. If the header is encrypted too, the last good one stays.
The same was lost when `zip -m -P PASSWORD` made an `IMG_NNNN.jpg.zip` of each.

**Cause:** `isCipher` in `internal/front/cipher.go` rejects every candidate that has a signature, so that archives may rotate. It does so even if the new name extends the old one, which that of a rotated archive never does. `Spoiling` then stays zero.

**Fix:** A new file that extends the name of a vanished one, and has half its size or more, counts as its encrypted form whatever it holds, even in another folder. One with an unrelated name and a new kind of ending keeps the good snapshot if it has the old signature or that of ZIP or RAR. It raises no flag.

**Not covered:** Files that get an unrelated name, and either keep both header and ending or move to another existing folder.

**Test:** `kept-header*`, `zipped-with-a-password` and `jpegs-moved-away` in `TestSmallLossesToNoiseAddUp`. `jpegs-rotate-with-previews` is the ordinary host.

**Cost:** A host that converts its photos to `NAME.jpg.webp`, or zips and removes them, keeps one more snapshot for a time, and is flagged if it does so to four fifths.
