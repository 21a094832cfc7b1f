# After a failover, `--wait-for 2` counts a site that was destroyed

**Found by** a model that wrote none of the code, testing a record of clients' requests.

**Showed as** exit 0 with two sites named, although they never had the data at once. The first had committed the backup and told the second, and was destroyed before the host heard.

**Cause.** The second site answers the repeated commit with the first site's snapshot, which that site is on record as listing.

**Fix.** None at first. Two were rejected on paper. If a site did not count an origin that is out of contact, a wait could no longer outlast the site that confirmed the backup. If the host did not count an origin that it can't reach, a host that has only lost its route there would wait an hour and exit 4. The host would have to tell the site which origin it doubts, in a new field.

**Later** [the rule for late requests](../late-requests.md) added that field.

**Test.** `TestAWaitCountsAnotherTrysSiteOnlyOnceThatHasAnswered`.

**Cost.** Such a wait calls the first site.
