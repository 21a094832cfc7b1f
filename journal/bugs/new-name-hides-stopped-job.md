# A stopped job was never late once another job's wildcard matched a new name

**Found by** a model that wrote none of the code.

**Showed as** no finding for a host whose backups of `/srv` had stopped, after `/home/*` gained a user.

**Cause.** Any job that began after another's last snapshot was taken to have replaced it.

**Fix.** A regular job stays due if no later one has its paths or its recipe, while a job that ran beside it goes on. A host's only job may still move to other paths without a finding.

**Test.** `TestANewNameInOneJobDoesNotHideAnotherThatHasStopped`.

**Cost.** None.
