# restic could not restore once small objects had filled its host's quota

**Found by** a model that wrote none of the code, with rclone and restic on one host.

**Showed as** 403 for restic's lock. rclone goes on after a refusal, so ever smaller files had used the last sixteenth.

**Cause.** [The allowance for locks](restic-cannot-restore-beyond-the-quota.md) was only for a host that is beyond its quota, and this one was just under it.

**Fix.** Any lock that the quota has no room for may use the allowance.

**Test.** `TestAHostAtItsQuotaCanWriteResticsLocksAndLittleElse`, the case "just under it".

**Cost.** A host can pass its quota by that allowance, 1 MiB at most, with no cut.
