# Ransomware that encrypts and renames numbered documents of one template is not flagged if it leaves one of them, and a policy expires every good snapshot

**Found by:** A model that wrote none of the code, testing retention and storage.

**Kind:** loss

**Promise:** A backup that has lost four fifths of the content at once is *rewritten*, and a policy keeps the last good one (docs/retention.md).

**Showed as:** Of 30 files `invoice-NNNN.xml`, which share two fifths of their text, 29 were encrypted and renamed between two backups. Nothing was flagged, and `--keep-last 3` expired all four good snapshots. With no shared text the backup is flagged.
A slow attack on all of 100 such files, five before each backup, was missed as well, also on zip files like Word's that share their styles.

**Cause:** Read from the code. For a file that has vanished, `Diff` names as `Like` the chunks of the nearest file of its series, even if that one is unchanged. `fate.survives` in `internal/front/sample.go` finds a quarter of the old chunk there, and takes the file for edited. One untouched file thus stands for any number that are gone, in `lost`, `census` and `ciphers` alike. Files under 64 KiB get no such base while over 32 of their series are left, but `Spoiling` returns to zero once fewer are.

**How to avoid it:** Keep weekly and monthly snapshots as well, and a long trash period.

**Fix:** None yet.

**Test:** `test/known/retention/similar-neighbour-hides-ransomware.py`
