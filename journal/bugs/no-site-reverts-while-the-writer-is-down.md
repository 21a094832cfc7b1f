# No site reverted a bucket while the site that wrote to it was down

**Found by** a model that wrote none of the code.

**Showed as** exit code 1 from `bucket revert`, after the other site had been shut down while an object was crossing. Release 0.6 reverts.

**Cause.** The revert waited for every seal that some site lists, even if only sites that are away do. [The fix for reverts at a lagging site](revert-at-a-lagging-site.md) caused it.

**Fix.** It leaves out a seal whose holders have not answered and are out of contact, and names those sites, as it does for writes that were never announced. A site that is in contact and does not answer, as one of 0.6, still holds it up.
Counting the absent seal's writes as reverted was not built: the merge would then drop objects that no restore point has.

**Test.** `TestARevertNamesASiteThatIsDownWithWritesThatHadNotCrossed`.

**Cost.** The absent site's last writes show once it is back, so the operator must check the bucket then. The command says so.
