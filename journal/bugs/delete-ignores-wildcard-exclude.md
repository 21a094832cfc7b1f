# `restore ID:/PATH --delete` deleted what an `--exclude` with a wildcard named

**Found by:** A model that wrote none of the code, testing the commands on a host.

**Showed as:** `--exclude '/srv/*/uploads'` did not spare the uploads, though `/srv/shop/uploads` did.

**Cause:** A pattern was moved to the restored folder only if it began with the very text of that folder, or of the target.

**Fix:** The pattern is matched along both paths, and what is left of it applies below them. `./x` also means the path in the working folder.
Matching whole paths outright would have made `--exclude tmp` or `/mnt/**` leave out everything when the target lies there, so a rest counts only if it names something, or if the pattern spells out the way.

**Test:** `TestPatternMaySpellOutTheFolderOrTheTarget` in `internal/host/filter`, and `test/e2e/testdata/host/patterns.sh`.

**Cost:** A pattern such as `/*/cache` can now match in two ways: from the restored folder, and from the root.
