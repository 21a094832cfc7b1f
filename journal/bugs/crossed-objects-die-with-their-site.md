# Objects that had wholly crossed to a second site were lost with the first

**Found by** a model that wrote none of the code, testing recorded histories.

**Showed as** a second site that showed none of 40 logs, although 30 had crossed when their site was destroyed. Under steady writes it showed the same objects for minutes.

**Cause.** The scheduler fetched only a bucket's newest seal, as it does for a job's backups, and gave that up for a newer one. Nothing is shown until a seal is whole, and the older seals' lists of keys went with their origin.

**Fix.** A site goes through a backlog of seals [in steps](../bucket-steps.md), oldest first, and lists one after about every ten seconds of transfer. Seals that were made apart from the site's own no longer count as history. Once the origin is retired or rebuilt, the whole objects of the step that was under way [get a restore point](../bucket-rescue.md).

**Test.** `TestLittleOfWhatHasCrossedIsInNoListedSeal`. With real processes, 20 of the 24 logs that were stored could be read, where none could. `TestObjectsThatHadCrossedOutliveTheirSite` and `TestObjectsOfABucketThatNeverArrivedOutliveTheirSite` cover the rest.

**Cost.** A backlog takes about 3.5% longer than its bytes. After a loss, a site reads the bucket's whole list of keys once, and an operator has to dismiss a clash. The restore point needs format 5.
