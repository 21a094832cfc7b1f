# On disaster day a full site said that no copy could be had, although it kept one

**Found by** a model that wrote none of the code. It came with [an earlier fix](full-site-stops-expiry.md), and was in no release.

**Showed as** a `restore-hosts` that failed, or restored the floor's old snapshot, while the surviving site had a newer one whole in its trash.

**Cause.** Policies expire what a full site has for what it lacks, and restores passed over the trash.

**Fix.** A snapshot that only a policy has expired stands in while the site lacks its successor. It can be restored by its ID, and is offered when the latest is out of reach.

Never expiring a full site's newest copy would keep the site full. Undeleting it when contact is lost would come too late for the first restores, and undo expiries after every cut.

**Test.** `TestAnExpiredSnapshotStandsInForASuccessorThatTheSiteLacks`.

**Cost.** `trash` lists such a copy, and `snapshots` does not.
