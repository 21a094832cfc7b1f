# Ransomware that slowly encrypts photos in place is not noticed if it adds over 1 KiB to each, and a policy expires every good snapshot

**Found by:** A model that wrote none of the code, testing retention and storage.

**Promise:** A backup that has noise in place of four fifths of its files of a well-known format, such as JPEG, is *rewritten*, even over 365 backups (docs/retention.md).

**Showed as:** Five of 100 JPEGs of 200 kB were overwritten with noise before each of 20 backups. They kept their names, and grew by 1,536 bytes. Nothing was flagged, and `--keep-last 3` expired all four good snapshots. With 512 bytes more, they are flagged. The same happens if `.jpg` is replaced by `.locked`.
A cipher with a tag of 16 bytes for each 64 KiB, as `age` has, adds over 1 KiB to every file from about 4 MB.

**Cause:** `fitsCipher` in `internal/front/cipher.go` allows 16 KiB and a sixteenth only if `extendsName` holds, which needs another ending. A file that keeps its very name gets the 1,024 bytes that are meant for unrelated names, whatever its size, although it has lost its signature.

**Fix:** `harmInPlace` counts a file that has lost its signature at any size from half the old one. A file of an unknown format that begins differently, and a new file with an unrelated name, may be a sixteenth and 16 KiB larger, or twice the size if that is less.

**Not covered:** A file that keeps both its name and its header, and grows by over 1 KiB. That is what an edited Word file or a renewed archive looks like, and counting it would hold back most office hosts.

**Test:** `long-footer*` in `TestSmallLossesToNoiseAddUp`. `a-sealed-archive-grows` is the ordinary host.

**Cost:** None.
