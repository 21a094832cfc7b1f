# A user could not restore their own read-only folder with a default ACL

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** "permission denied" for all that was below it.

**Cause.** New folders inherited a mode without write. So did the temporary files of large files.

**Fix.** Both are unlocked when they are made.

**Test.** `test/e2e/testdata/host/restore-default-acl.sh`.

**Cost.** Without root, one stat for each folder.
