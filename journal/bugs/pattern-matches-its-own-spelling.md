# An exclude pattern also matched the name that was spelt like it

**Found by:** A model that wrote none of the code, testing the commands on a host.

**Showed as:** `--exclude 'report[0-9].txt'` left out the file `report[0-9].txt`.

**Cause:** Every pattern did, so that a list could hold literal names.

**Fix:** Only a pattern that chooses does so now: `--include`, `find`, and `!` among exclusions. Dropping the rule everywhere would have made lists of files to restore miss some.
The rule had also covered for brackets in the name of the working folder, the home folder or a mapped path, and for systemd's `\x2d`. Those are now escaped.

**Test:** `TestExcludePatternsAgreeWithBash`, `TestOnlyAPatternThatChoosesMatchesItsOwnSpelling` and `TestFoldersThatAPatternDoesNotWriteAreNoPatterns` in `internal/host/filter`.

**Cost:** A literal name with brackets or braces needs a backslash in an exclude list, also in that of `restore --delete`.
