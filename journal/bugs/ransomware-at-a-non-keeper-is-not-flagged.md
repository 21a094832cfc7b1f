# Ransomware that renamed a job's sources got no flag at a site that is no keeper

**Found by** a model that wrote none of the code.

**Showed as** a final, clean verdict on an encrypted snapshot, which `restore-hosts --last-good` then took.

**Cause.** A job's first snapshot was compared only with the other jobs that the site listed, and the verdict said nothing of the rest. Before placement rules, "not listed" was a short state. A failed read was passed over in the same way.

**Fix.** The verdict keeps such a snapshot as unread. It is then pending, and a keeper that has both reopens it. Later snapshots of the job carry that mark and are not compared with the other job, since an unrelated small job would otherwise be called shrunken.

**Tests.** `TestRenamedAndEncryptedSourcesAreFlaggedAfterABackupAtABranch`, and `TestANewJobIsPendingUntilItIsComparedWithTheJobsBeforeIt`, for a job that continues the other and for one that does not.

**Cost.** A new job's verdicts are pending, so no policy expires anything in their favour, until a keeper has the dataset's other recent jobs.
