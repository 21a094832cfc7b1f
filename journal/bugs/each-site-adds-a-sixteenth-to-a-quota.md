# Each further site let a host's buckets add another sixteenth to its quota

**Found by** reading the code.

**Showed as** 111% of a quota taken at three sites that were in contact, where the manual allows a sixteenth more.

**Cause.** Each site told the others of a host's writes only once they had grown by a sixteenth of the quota.

**Fix.** That step is divided by the number of other sites.

**Test.** `TestChangingSitesAddsAtMostASixteenthToAQuota`.

**Cost.** At four sites, a host that fills its quota through buckets adds 48 records to the catalog a night, and not 16.
