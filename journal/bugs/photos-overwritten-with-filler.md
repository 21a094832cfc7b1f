# A policy expires every good snapshot if photos are slowly overwritten with text or zeros

**Found by:** A model that wrote none of the code, testing the guard against ransomware.

**Kind:** loss

**Promise:** Once files that don't compress give way to as many other bytes under their own name, a policy keeps the last snapshot from before (docs/retention.md).

**Showed as:** Before each of 20 backups, five of 100 JPEGs were overwritten with as many bytes of one repeated sentence. Nothing was flagged or reported, and `--keep-last 3` expired all four good snapshots. Zeros do the same. 90620ca kept the last good one in both cases.

**Cause:** `harmInPlace` in `internal/front/cipher.go` returns `unharmed` if the new content compresses, before it looks at the lost signature or the equal size. 90620ca went by the size alone. So `Spoiling` stays zero.

**Fix:** A file that loses its signature and keeps about its size is `defaced`, whatever it now holds. One of an unknown format and at least 1 KiB is `scrambled` if what replaces it compresses clearly better. The first attempt went by size alone, which also counts short notes and files that barely compress each time that they are written anew.

**Test:** `TestSmallLossesToNoiseAddUp`, cases `jpegs-filled-with-text`, `jpegs-filled-with-zeros` and `unknown-format-filled`. `short-notes-grow` and `half-packed-files-are-renewed` hold the other side.

**Cost:** None measured.
