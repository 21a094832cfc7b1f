# Sites disagreed on the verdict of an undeleted snapshot

**Found by** the catalog's simulation with placement rules, at seed 76.

**Showed as** a verdict that was pending at two sites, and judged at one that had been retired and added again.

**Cause.** A site repeats a snapshot's verdict when a new life arrives, for the sites that have freed it. The retired site got the verdict only after its own undelete, and the others had freed the snapshot before that undelete reached them.

**Fix.** A site repeats the verdict whichever of the two arrives last, if the verdict is news to it.

**Test.** `TestAVerdictThatFollowsAnUndeleteReachesTheSitesThatHadFreedTheSnapshot`.
