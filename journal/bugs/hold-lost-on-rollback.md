# A confirmed hold vanished when its site was rolled back

**Found by** a model that wrote none of the code, testing a record of clients' requests.

**Showed as** exit 0 for a hold at a cut-off site, and a snapshot that a policy later freed everywhere.

**Cause.** A hold was confirmed once it was in its own site's log.

**Fix.** It still takes effect at once, and the command then waits up to 8 s for a second site to have that record. If none has, it exits 4 and says to repeat it elsewhere. No site can keep what it never heard of, so the false success is what could be mended.

**Test.** `TestAHoldOrUndeleteSaysWhetherASecondSiteHasIt`.

**Cost.** A round trip or two for each hold, and 8 s at a cut-off site. The drill's checker counts exit 4 as it counted exit 0, and does not yet demand more of exit 0.
