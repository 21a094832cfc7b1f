# `--exclude '/*/*/keys'` also leaves out `/home/keys`

**Found by:** A developer's test of another fix to patterns.

**Kind:** lost data

**Promise:** A backup leaves nothing out in silence, and a pattern matches as in the shell.

**Showed as:** A pattern whose first name is a wildcard also matched with that name left out.

**Cause:** `addBelowRoot` lets a restore's pattern spell out the restored folder. A backup has no such folder, but the empty path was cleaned to `.`, which `*` matches.

**Fix:** An empty path has no folders.

**Test:** `TestALeadingWildcardStandsForAFolder`.
