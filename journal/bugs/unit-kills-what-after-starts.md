# The packaged job killed a server that its `after` command had started again

**Found by** a model that wrote none of the code, reading the package. The test under systemd then showed it.

**Cause.** `KillMode=mixed` kills all that is left when the unit ends, such as a database that `before` stopped and `after` started.

**Fix.** `KillMode=process`.

**Test.** `TestTheManualLeadsToNightlyBackups/a_server_that_the_job_starts_again_keeps_running`.

**Cost.** If the backup itself is killed outright, systemd no longer ends its dump command.
