# A retirement ended the backups of a new machine of that name

**Found by** a model that wrote none of the code, testing retirements across a cut.

**Showed as** every backup of the new machine in the trash, and no finding in `report`. The machine was enrolled at a site that was cut off or then lost, and backed up at another.

**Cause.** A retirement covers later backups while the name has had no new credential. A site accepts a certificate that its register lacks, and recorded it only if a token had enrolled the host.

**Fix.** A site records such a certificate before it commits the backup. Records arrive in causal order, so every site that has the snapshot knows of the key.

**Test.** `TestARetirementSparesAMachineThatWasEnrolledAtACutOffSite`.
