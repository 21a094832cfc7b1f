# A confirmed undelete vanished when its site was retired

**Found by** a model that wrote none of the code, testing a record of clients' requests.

**Showed as** exit 0 at a cut-off site, and the other site then freeing its copy.

**Cause.** That of [hold-lost-on-rollback](hold-lost-on-rollback.md).

**Fix.** The same.

**Test.** `TestAHoldOrUndeleteSaysWhetherASecondSiteHasIt`.

**Cost.** The same.
