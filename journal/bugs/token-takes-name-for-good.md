# A token took a host's name at a cut-off site, and kept it when the sites met

**Found by** a model that wrote none of the code, testing access.

**Showed as** a machine that restored the snapshots of a host that an administrator backs up, and of one that had been added twice.

**Cause.** Only the first credential of a name could contest an enrolment, only until it was revoked, and a snapshot never.

**Fix.** Each credential of a host, and the first backup that an administrator makes under a name, leaves a claim that lists the enrolments that its site knew. A claim that lacks one contests it, until its key is revoked at a site that knows of the enrolment. Comparing the snapshots' `Order` with the enrolment does not work: a later number does not mean that the site knew, and a host that fails over would contest itself.

**Test.** `TestATokenTakesNoNameThatACutOffSiteHasUsed`, `TestTheRegisterDoesNotDependOnTheOrderOfNews` and `TestRecordsOfEarlierReleasesKeepTheirState`.

**Cost.** One catalog record for each name that an administrator backs up. An honest host that enrols while, at a site that is apart, an administrator backs up under its name, needs `host add`. A wrong key that was revoked before the sites met must be revoked again. An administrator's backups from earlier releases have no claim until the next one, so they stop an enrolment only at the sites that have heard of them.
