# Similar files that are renamed and slightly edited are flagged as rewritten

**Found by:** A model that wrote none of the code, testing the guard against ransomware.

**Kind:** wrong answer

**Promise:** "Content that was moved, edited or gzipped is not lost" (docs/retention.md).

**Showed as:** 40 files `DATE-N.csv` of 100 kB, which share half their text, were written again under a new date with only their first and last line changed. That backup and all later ones were *rewritten*, `report` said so, and `--keep-last 3` kept six. Renumbering `page-0001.html` to `page-0101.html` does the same. Named `N-DATE.csv`, or with 90620ca, nothing is flagged.

**Cause:** Read from the code. `Diff` matches each old file with the nearest name of its series, which is one and the same new file for all of them. `heirs.mistaken` in `internal/front/heirs.go` rejects all but one of these matches and looks for no other, so a file counts as lost although its own heir is in the folder.

**Fix:** When a match is rejected, `renamedSeries` in `internal/front/renamed.go` looks for the file's own counterpart. It pairs the vanished and the new files of one folder and ending whose names agree but for what all on their side share. A chunk survives only if seven eighths of it are found there, and nothing is paired if the folder gained half as many files of a new kind. Keeping the match of `Diff` would let one remaining file excuse all the encrypted ones again. Files that find no counterpart, as when two series of one ending are renamed differently, or in a folder of over 65,536 files, still count as lost.

**Test:** `TestWhatEachNightIsTakenFor`, cases `dated-anew` and `renumbered`. `dated-anew-and-replaced`, `dated-anew-and-encrypted` and, in `TestSmallLossesToNoiseAddUp`, `forms-renamed-amid-new-ones` hold the other side.

**Cost:** The site lists, in both snapshots, each folder in which a match was rejected.
