# While its disks refuse writes, a site lists a backup that it has not confirmed

This bug is open. [The simulation](../settling-by-pack.md#in-the-simulation) found it.

**Shows as** a snapshot that is listed although its backup failed, and that is gone once every data folder has been lost.

**Cause.** A commit must be in the log before the disks can record it, and they can fail in between.

**What was done.** The list now says on standard error that the disks take no writes, and what that means.

| Option | Why not |
|---|---|
| Refuse the list | It was built once, and [stopped all restores](full-disks-stop-every-listing.md). |
| Hide what the disks lack | The list is exactly what the site can restore, and this snapshot may be a host's only one. It may also be at other sites by then. The catalog does not know at which position it listed a snapshot. |
| List a commit in a second entry, once it is settled | The disks can refuse that entry too, so every backup would wait for two rounds. Judged on paper. |

**Test.** `TestKnownBugASiteWhoseDisksRefuseListsABackupThatItHasNotConfirmed`, which also fails if such a list has no warning.
