# `site lost` is empty while a retired site that has returned still has the only copy of hundreds of snapshots, and stopping it as the runbook says loses them

**Kind** loss

**Status** open

**Found by** a model that wrote none of the code, testing the core

**Promise** If a retired site returns, the others fetch its snapshots, and the operator may "stop it once `site lost` is empty".

**Showed as** s1 is retired while it is cut off, and confirms 601 backups. Its link returns, at 150 kbit/s. `site list` at s0 calls it "retired, but running", and `site lost` there is empty. s1 is stopped, and s0 has 112 of 602 snapshots and still names none as lost.
At 1 Mbit/s the records had arrived before `site list` showed the contact, so only an earlier `site lost` can be wrong there.

**Cause** `lost` in `internal/mesh/expiry/sites.go` goes by the records that have arrived. It neither fetches those of a retired site that is in contact, nor says that some are outstanding. The cause is shared with [only-there-misses-unread-records](only-there-misses-unread-records.md). By the code, `site retire --force` of a running site can likewise say that nothing is lost, since it fetches only one batch of records.

**Right result** `site lost` waits for the records of a retired site that answers, or fails and says that it has not read them all.

**How to avoid it** Before you stop a retired site, compare its own `snapshots --site NAME` with that of a member.

**Test** `test/known/record/site-lost-misses-unread-records.py`
