# `restore --delete` of an imported snapshot deleted what restic had excluded

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** a deleted folder that was in no backup.

**Cause.** In the restored tree every folder looks complete.

**Fix.** A restore of any imported snapshot deletes nothing, and says why. That also covers imports that are already stored.
Passing restic's `excludes` on would not do, since it records neither `--exclude-file` nor marker files nor `-x`.

**Test.** `TestAsAnAdministratorWould/restic`.

**Cost.** `--delete` can't be used with imported history.
