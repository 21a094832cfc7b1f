# Running `restore-hosts` again overwrote the recovered newest files with older ones

**Found by** a model that wrote none of the code, testing retention and reports.

**Showed as** a second run, after the only site with the newest snapshot had died, that exited 0 and put the older content back.

**Cause.** Nothing said which snapshot a target held.

**Fix.** `TARGET/.meshvault` notes each snapshot before its files are written. Without `--before`, an older snapshot then leaves the target alone, or only adds missing files if the newer one was not finished, and the host counts as stale.

**Test.** `TestAHostWhoseNewestIsOutOfReachIsRestoredAndNamed`. It had asserted the bug. It now demands the older snapshot in an empty target and with `--before`, and the newest in a target that has it.

**Cost.** One more folder in the target. A target that an earlier release filled has no note.
