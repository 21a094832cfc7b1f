# A policy locked what a cut-off site had made and forgotten before it

**Found by** a model that wrote none of the code, testing retention.

**Showed as** a forgotten snapshot listed again when the link healed, and locked for seven years.

**Cause.** A commit that arrived after a policy was taken to be later. It may only have been made apart.

**Fix.** A policy has its date, and those of the versions that it replaced. A commit of another site gets no longer a lock than the policy gave on the commit's date.

**Test.** `TestAPolicyLocksByWhatHeldWhenTheSnapshotWasMade`.

**Cost.** A cut-off site's clock that is behind leaves unlocked the backups that it dates before the policy.

**Opened again, and fixed again.** [The fix for a slow clock](slow-clock-escapes-a-locking-policy.md) undid this one, since the two cases can leave the same records. The sites now [compare running times](../policy-locks.md#running-times-as-proof), at the cost of a new record and call in format 7. `TestALockingPolicyBringsBackOnlyWhatWasMadeAfterIt` and `test/fixed/run admin/locking-policy-brings-back-older-forgotten` show it. Where running times prove nothing, as after a change of leader at the policy's site, the snapshot still comes back.
