# Ransomware that slowly encrypted and renamed photos was not noticed, and a policy expired every good snapshot

**Found by:** Reading the code.

**Showed as:** Five of 100 files that never compressed were encrypted and renamed before each of 20 backups, and `--keep-last 3` expired all four good snapshots.

**Cause:** The site saw incompressible files go and others of their size come, just as where old archives give way to new ones. It paired them only by name. Files that compress a little, as photos with metadata do, were not paired at all.

**Fix:** `harmElsewhere` in `internal/front/cipher.go` pairs a vanished file with a new one in its folder that has the size which encryption would give, and is noise with no signature. The new name must extend the old one, or end like none of the vanished files, unless the old file had a signature.
A policy then keeps the last snapshot from before. Files that have lost their signature, in place or renamed, also count towards the flag `rewritten`.

Sizes alone were rejected, since archives of one size rotate. So was pairing across folders, since a growing cache has a file of every size.

**Not covered:** Files of a format without a well-known signature keep the good snapshot for up to 456 backups, but raise no flag. Nothing pairs files that get an unrelated name in another existing folder.

**Test:** `jpegs-*` and `unknown-format-renamed` in `TestSmallLossesToNoiseAddUp`, beside the ordinary hosts there.

**Cost:** A backup in which such files have vanished compares the changed parts of the trees twice more, and reads up to 128 more chunks. `Diff` copies two entries for each changed folder.
