# A hold on hosts exited 0 at a cut-off site

**Found by** a model that wrote none of the code, comparing the help with what the command does.

**Showed as** exit 0 for a legal hold that only one site knew, and that would be lost with it.

**Cause.** The hold is a setting, and no setting waited for a second site.

**Fix.** It waits as a hold on a snapshot does, and exits 4 if no second site has heard of it.

**Test.** `TestEvidenceOutlivesSnapshotsAndAHostsHoldOutlivesACut`.
