# A host is flagged as rewritten because it keeps 7-Zip files beside documents that rotate

**Found by:** A model that wrote none of the code, testing the guard against ransomware.

**Kind:** wrong answer

**Promise:** A backup is *rewritten* if it has lost four fifths of the content and has incompressible data in place of compressible (docs/retention.md).

**Showed as:** A folder held the last five days of orders, ten XML files a day, and gained one `receipts-DAY.7z` a day, which stayed. The orders were as many and as legible as ever, yet from night 40 backups were *rewritten* and `report` said so. With xz in place of 7-Zip, or with 90620ca, none is flagged.

**Cause:** Read from the code. `suspectsOf` in `internal/front/cipher.go` calls an ending foreign if no file with it has vanished, although the intact snapshot already had such files. `signature` does not know 7-Zip, so each new archive makes one vanished order of about its size `defaced`. That keeps the first snapshot as the base, and the archives add up against it to four fifths. Unlike `obscured`, this pairing takes no account of the new files that compress. Files from `gpg` do the same.

**Fix:** `piles` in `internal/front/piles.go` takes an ending for not foreign if the old folder had it, at least twice as many files of the vanished kind have left as it has gained, and at least half of those were renewed. That the old folder had it is not enough: one file from a trial run would hide an attack. So archives that come more than half as fast as the documents go are still taken for their encrypted forms, and so are those of a kind that is new to the folder.

**Test:** `TestSmallLossesToNoiseAddUp`, case `archives-pile-up-beside-orders`. `jpegs-amid-imports-after-a-trial` and `a-new-kind-beside-scans` hold the other side.

**Cost:** The site lists a folder in both snapshots when it gains files of the size of vanished ones and of an ending that does not vanish.
