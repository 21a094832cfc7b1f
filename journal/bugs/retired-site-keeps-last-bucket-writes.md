# A retired site never handed over its last writes to buckets

**Found by** a model that wrote none of the code, testing recovery.

**Showed as** confirmed objects that stayed at a retired site, while `site lost` at the other was empty.

**Cause.** Writes leave a site only in a seal, and the gate refused a seal as it does a new backup. Old machines did the same.

**Fix.** The gate lets a seal of the journal through, since its writes are confirmed already. Until then `site lost` says to keep the retired site running, and old machines say so of themselves.

**Test.** `TestARetiredSiteHandsOverItsUnsealedWrites` and `TestOldMachinesSealTheirLastWritesBeforeTheyMayBeStopped`.

**Cost.** None.
