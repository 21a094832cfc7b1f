# `report` had no finding for a bucket whose newest objects were lost

**Found by** a model that wrote none of the code, testing an administrator's tasks.

**Showed as** "nothing to look at" after a site was destroyed and retired, while `site lost` listed the bucket's last seal.

**Cause.** The report judged a bucket only by the seal that the site shows.

**Fix.** A bucket is `lost` or `out_of_reach` if no member, or none in reach, lists one of its newest seals whose writes this site lacks. That includes a bucket of which nothing has arrived.

**Test.** `TestTheReportNamesBucketsWhoseLastObjectsNeverArrived`.

**Cost.** A report reads up to 32 records for each bucket, and usually one.
