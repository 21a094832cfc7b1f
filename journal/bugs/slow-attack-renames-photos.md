# Ransomware that encrypts and renames files which never compressed, under a fifth of them between backups, is not flagged, and a policy expires every good snapshot.

**Found by:** Reading the code.

**Kind:** loss

**Showed as:** Five of 100 such files were encrypted and renamed before each of 20 backups, and `--keep-last 3` expired all four good snapshots.

**Cause:** The site sees incompressible files go and others of their size come, just as where old archives give way to new ones.

**Tried:** If the files keep their names, the last intact snapshot now stays, though without a flag (`photos` in `TestSmallLossesToNoiseAddUp`). Matching renamed files by the stems of their names, or by their exact sizes, has not been tried.

**How to avoid it:** Keep weekly and monthly snapshots as well, and a long trash period.

**Test:** `test/known/retention/slow-attack-renames-photos.py`
