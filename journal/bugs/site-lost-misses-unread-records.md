# `site lost` is empty while a retired site that has returned still has the only copy of hundreds of snapshots, and stopping it as the runbook says loses them

**Found by** a model that wrote none of the code, testing the core

**Promise** If a retired site returns, the others fetch its snapshots, and the operator may "stop it once `site lost` is empty".

**Showed as** s1 is retired while it is cut off, and confirms 601 backups. Its link returns, at 150 kbit/s. `site list` at s0 calls it "retired, but running", and `site lost` there is empty. s1 is stopped, and s0 has 112 of 602 snapshots and still names none as lost.
At 1 Mbit/s the records had arrived before `site list` showed the contact, so only an earlier `site lost` can be wrong there.

**Cause** `lost` in `internal/mesh/expiry/sites.go` goes by the records that have arrived. It neither fetches those of a retired site that is in contact, nor says that some are outstanding. The cause is shared with [only-there-misses-unread-records](only-there-misses-unread-records.md). By the code, `site retire --force` of a running site can likewise say that nothing is lost, since it fetches only one batch of records.

**Fix** `site lost` [fetches every site's records first](retire-missed-the-newest-records.md), and fails while those of a retired site are outstanding. My first version gave a site two seconds to answer, and the second also went by the link's contact. At 150 kbit/s the script still lost snapshots. So a site that is known to have more records now counts as running for a minute after its last answer, and after that the list carries a warning.

**Test** `TestWhatIsLostCoversAllThatARetiredSiteHasConfirmed`. The minute has no test but the run over a link of 150 kbit/s.

**Cost** `site lost` can fail for a minute after a retired site has died with records unsent.
