# import-restic gave every file the default ACL of its scratch folder

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** a file of mode 640 that another user could read after a restore.

**Cause.** The files that restic restored inherited the ACL of `TMPDIR`.

**Fix.** The script removes the default ACL from its own folder.

**Test.** `TestAsAnAdministratorWould/restic`.

**Cost.** It needs `setfacl`.
