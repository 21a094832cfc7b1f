# Under the packaged unit, `disk add` failed with "read-only file system"

**Found by** a model that wrote none of the code, reading the package. The test under systemd then showed it.

**Cause.** `ProtectSystem=strict` made all that the unit did not name read-only, although the runbook says that a disk needs no restart.

**Fix.** `ProtectSystem=full`. The node's user can still write only where it owns a folder.

**Test.** `TestTheManualLeadsToNightlyBackups/a_disk_that_is_added_stays_in_use_after_a_restart`.

**Cost.** Outside `/usr`, `/etc` and `/home`, only file permissions now stop the node from writing.
