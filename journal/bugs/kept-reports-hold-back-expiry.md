# A policy keeps an old snapshot because Excel files pile up beside photos that rotate

**Found by:** A model that wrote none of the code, testing the guard against ransomware.

**Kind:** broken promise

**Promise:** `--keep-last 3` keeps three. A policy keeps one more if files that don't compress give way to a new kind of file in their folder (docs/retention.md).

**Showed as:** A folder held the last ten days of scans, ten JPEGs a day, and gained one `report-DAY.xlsx` a day, which stayed. No kind was new. After 30 backups `--keep-last 3` also kept the first, none of whose scans the host still had. With the reports in another folder, or with 90620ca, it keeps three.

**Cause:** Read from the code. `suspectsOf` in `internal/front/cipher.go` calls an ending foreign if no file with it has vanished, although the old snapshot already had such files. `takesPassword` holds for every ZIP, and so for Word and Excel files. Each new one makes a vanished scan `scrambled`, which keeps `Spoiling` above zero for over a year.

**Fix:** That of `growing-archive-called-ransomware`, with the same limits.

**Test:** `TestSmallLossesToNoiseAddUp`, case `reports-pile-up-beside-scans`.

**Cost:** The site lists a folder in both snapshots when it gains files of the size of vanished ones and of an ending that does not vanish.
