# Repeated holds jammed selections

A model that wrote none of the code found it.

- **How it showed.** The 77th `hold --host` of 1,000 snapshots passed the limit of a request, and so did `hold --remove`.
- **Cause.** Each hold adds a life, and a call named every life.
- **Fix.** From format 7 on a call names the last life of each log. `trash empty --all` cuts its batches by lives too.
- **Test.** `TestACallDoesNotGrowWithRepeatedHolds`.
- **Cost.** None. A snapshot's own row still grows with each hold.
