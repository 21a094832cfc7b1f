# `--ownership-by-name` left the numbers in ACLs

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** another user reading the file, without a warning.

**Cause.** A snapshot has names only for a file's owner and group.

**Fix.** Rules for those two are renumbered, and root's stay. Others are left out and listed in a warning, and the remaining rules are narrowed so that one who was barred gains nothing. An ACL that the file has already stays.

**Test.** `test/e2e/testdata/host/restore-acl-by-name.sh`.

**Cost.** Such rules must be set again, even where the numbers agree. Mapping them would take names in the format.
