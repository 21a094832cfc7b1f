# A returning site fetched most of its backlog before tonight's snapshot

A model that wrote none of the code found it.

- **How it showed.** After a cut with 10,000 small backups, the site listed tonight's snapshot after 45 to 65 s, behind 7,300 to 9,100 of 9,900 superseded ones. With a cap on the data it had all records after 6 to 9 s, and put at most 150 first. On 32 idle cores it did not show.
- **Cause.** A backlog's records are bulk work in the site's log, and give way to the packs of superseded snapshots. The scheduler started on those after 3 s, however many records were still to come, and tonight's is the last. No recent fix is known to have caused it.
- **Fix.** A site that is far behind in an origin's records [reads them first](../tonight-first.md), and earlier nights share no queue with tonight. The same case then took 7 s, behind 127.
- **Tests.** `TestAReturningSiteReadsItsRecordsBeforeItFetches`, and those of `hold_test.go` and `late_test.go` in `internal/mesh/schedule`. They run on virtual time, and replace a script that depended on the machine's speed.
- **Cost.** Missed snapshots begin later by the time that the records take, and at most by ten minutes. A node may decode twice as many segments at once.
