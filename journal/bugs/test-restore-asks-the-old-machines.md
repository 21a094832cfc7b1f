# While a rebuilt site's old machines run, `test-restore` fails about half of the time for snapshots that the site has whole

**Found by:** A model that wrote none of the code, testing a rebuilt site beside its old machines.

**Promise:** `test-restore` exits 1 if a snapshot is not whole (docs/monitoring.md). Commands that reach a site's old machines go on to the new ones (CHANGELOG.md).

**Showed as:** s0 was rebuilt at new addresses, and its old machines had stood down. With the kit's profile, `test-restore --host db --site s0` often exited 1 with "it is whole only at s0, s1" and "can't be restored at s0", although `restore` there worked every time.
`check` and `gc` are carried out on the old machines too, with a warning that the site is rebuilding.

**Cause:** The profile has the addresses of both sets, and a call goes to any. The handler of `TestRestoreNow` (`internal/observe/testrestore`) does not ask `Catalog.MaySpeak`, so the old machines answer from their own listing, which no longer grows.

**Fix** The same cause as [old-machines-answer-for-the-site](old-machines-answer-for-the-site.md), whose fix had landed before this was found on an earlier build.

**Test** `TestTheOldMachinesOfARebuiltSiteHandOverAndStandDown`.

**Cost** None.
