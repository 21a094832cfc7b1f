# A second machine that enrolled under a host's name ended the contest by renewing

**Found by** a model that wrote none of the code, testing access.

**Showed as** two valid credentials for one name, and a machine that restored another's snapshots at both sites.

**Cause.** A renewal at a site that lacked the record wrote a new one, without its token, and that overrode the real one.

**Fix.** A renewal writes a row of its own and never the entry. An enrolled host's certificate also names its token, so a site that has not heard of the enrolment refuses it if it knows another use of the name. Before, the second machine could read there without renewing.

**Test.** `TestTheRegisterDoesNotDependOnTheOrderOfNews` issues, enrols, forges, renews and revokes at three sites that merge at random. It caught a first version in which two sites could overwrite each other's row of a certificate that had been shown. `TestATokenTakesNoNameThatACutOffSiteHasUsed` runs real nodes.

**Cost.** A host's issue takes two more catalog records. A certificate from an earlier release names no token, and is contested only once its entry arrives.
