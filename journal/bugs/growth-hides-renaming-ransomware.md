# Slow ransomware that renames its files is never flagged on a host that gains files at the same pace, and a policy expires every good snapshot.

**Found by:** A model that wrote none of the code, testing the flags for rewritten data.

**Promise:** A backup that has lost four fifths of the content, even over 365 backups, and has incompressible data in place of compressible, is `rewritten`. Once files that compressed begin to give way to files that don't, a policy keeps the last snapshot from before.

**Showed as:** A host gained five text files each night. Then each night five of its 120 older files became noise under the name `*.locked`, until none was left. The last backup had no flag, `report` had no finding, and `--keep-last 3` expired all four good snapshots. If the files keep their names, it is `rewritten` and the last good one stays.

**Cause:** `spoilt` in `internal/front/spoiling.go` subtracts the new legible files from the lost ones, to allow for files that are renewed. But plain growth is on one side only, so new text files cancel as many encrypted ones, and each backup becomes the next intact base. That needs only four fifths of the attack's pace, and not the four times that renewal does. In random histories, single nights of much growth amid an attack also cost the last good snapshot.

**Fix** There are now two estimates. The one that ignores new text decides whether the last intact snapshot stays, where an error costs one snapshot too many. The cautious one decides on the flag, and takes noise of the same number and size as the lost files for proof. So amid growth the good snapshot always stays, but the samples' error can leave a night without its flag. The new test of an ordinary host also showed that files with like names were taken for the same file.

**Test** `amid-growth` and `reports-and-photos` in `TestSmallLossesToNoiseAddUp`.

**Cost** A host that drops text files while it gains photos keeps one snapshot more, for up to 15 months.
