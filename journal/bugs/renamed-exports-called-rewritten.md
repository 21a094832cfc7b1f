# Similar files that are renamed and slightly edited are flagged as rewritten

**Found by:** A model that wrote none of the code, testing the guard against ransomware.

**Kind:** wrong answer

**Promise:** "Content that was moved, edited or gzipped is not lost" (docs/retention.md).

**Showed as:** 40 files `DATE-N.csv` of 100 kB, which share half their text, were written again under a new date with only their first and last line changed. That backup and all later ones were *rewritten*, `report` said so, and `--keep-last 3` kept six. Renumbering `page-0001.html` to `page-0101.html` does the same. Named `N-DATE.csv`, or with 90620ca, nothing is flagged.

**Cause:** Read from the code. `Diff` matches each old file with the nearest name of its series, which is one and the same new file for all of them. `heirs.mistaken` in `internal/front/heirs.go` rejects all but one of these matches and looks for no other, so a file counts as lost although its own heir is in the folder.

**How to avoid it:** Forget the old snapshots after such a change.

**Fix:** None yet.

**Test:** `test/known/retention/renamed-exports-called-rewritten.py`
