# import-restic gives every imported file the default ACL of its scratch folder.

**Kind** security

**Status** open

**Found by** a model that wrote none of the code, testing the host's commands

**Promise** import-restic copies what the restic snapshot holds.

**Showed as** `TMPDIR` has a default ACL for user 4001. A file of mode 640 without an ACL is imported with exit 0, and after a restore user 4001 can read it. This was with restic 0.14.

**Cause** The files that `restic restore` makes in `examples/import-restic` inherit the ACL, and `backup` saves it.

**Right result** Remove the ACLs of the working folder before restoring into it.

**How to avoid it** Use a `TMPDIR` without a default ACL.

**Test** `test/known/host/import-restic-adds-scratch-acl.sh`
