# A bucket hid a job that had never run

A model that wrote none of the code found it.

- **How it showed.** `report` had nothing to look at, if the host had a bucket with the name of the job.
- **Cause.** Buckets and datasets were entered in one map before the jobs were checked.
- **Fix.** Jobs are checked against datasets alone.
- **Test.** `TestABucketStandsInForNoJob`.
- **Cost.** None.
