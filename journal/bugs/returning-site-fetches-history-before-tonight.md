# A returning site fetches most of its backlog before tonight's snapshot

This bug is open. A model that wrote none of the code found it.

- **How it shows.** After a cut with 10,000 small backups, the site listed tonight's snapshot after 45 to 65 s, behind 7,300 to 9,100 of 9,900 superseded ones. With a cap on the data it had all records after 6 to 9 s, and put at most 150 first. On 32 idle cores it did not show.
- **Cause.** A backlog's records are bulk work in the site's log, and give way to the packs of superseded snapshots. The scheduler starts on those after 3 s, however many records are still to come, and tonight's is the last. No recent fix is known to have caused it.
- **Fix.** None has been tried. A site could fetch no history while it knows that it is far behind in records.
- **Test.** `test/known/run record/returning-site-fetches-history-before-tonight`.
