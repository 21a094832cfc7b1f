# restic could not restore once its host was beyond its quota

**Found by** a model that wrote none of the code.

**Showed as** 403 for restic's lock, after a host had used its quota on each side of a cut. Lowering a quota did the same.

**Cause.** The room for small writes lies below the quota.

**Fix.** A host that is beyond its quota may write restic's locks, up to a sixteenth of the quota or 1 MiB a night.

**Test.** `TestAHostAtItsQuotaCanWriteResticsLocksAndLittleElse`.

**Cost.** Such a host can add that much more at each site, and again under each new leader.
