# Ransomware that encrypts and renames numbered documents of one template is not flagged if it leaves one of them, and a policy expires every good snapshot

**Found by:** A model that wrote none of the code, testing retention and storage.

**Promise:** A backup that has lost four fifths of the content at once is *rewritten*, and a policy keeps the last good one (docs/retention.md).

**Showed as:** Of 30 files `invoice-NNNN.xml`, which share two fifths of their text, 29 were encrypted and renamed between two backups. Nothing was flagged, and `--keep-last 3` expired all four good snapshots. With no shared text the backup is flagged.
A slow attack on all of 100 such files, five before each backup, was missed as well, also on zip files like Word's that share their styles.

**Cause:** For a file that has vanished, `Diff` names as `Like` the chunks of the nearest file of its series, even if that one is unchanged. `fate.survives` in `internal/front/sample.go` finds a quarter of the old chunk there, and takes the file for edited. One untouched file thus stands for any number that are gone, in `lost`, `census` and `ciphers` alike. Files under 64 KiB get no such base while over 32 of their series are left, but `Spoiling` returns to zero once fewer are.

**Fix:** `diffHeirs` in `internal/front/heirs.go` accepts a match with a file at another path only if `Diff`, run the other way, derives that file from this one. So one file stands for no more than one, and an untouched one for none. This holds for numbered folders too, and for files whose whole first chunk is the template.

Rejecting only unchanged neighbours was not enough, since one new invoice would hide the rest. Nor was asking for more of the old chunk, since a template can be nearly all of a file.

**Test:** `one-is-left`, `one-is-new`, `one-folder-is-left` and `long-letterheads` in `TestWhatEachNightIsTakenFor`, and `letters-renamed` in `TestSmallLossesToNoiseAddUp`. `letters-come-and-go` and `renamed-and-edited` are the ordinary hosts.

**Cost:** A comparison in which a file is matched at another path runs `Diff` once more, and remembers up to a million pairs. Similar files that rotate now count as lost, as unlike ones always did.
