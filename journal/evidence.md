# Evidence for an auditor

## The problem

In a trial as an administrator, `report` was only about now, `audit` had no dates, refusals or policies' expiries, and a hold had no reason and could not name a host. The options below were compared on paper.

## Nights that were met

Counting the catalog's snapshots is wrong after two weeks: a policy has freed most nights, and they would count as missed.

| Option | Verdict |
|---|---|
| A daily copy of the report in the catalog | It would also keep past expectations. But it is 12,000 rows a day at every site, and a day on which the leader's site is down has none. |
| A bit as each commit arrives | It adds a write to every commit, and snapshots from before the upgrade need a second path. |
| **A bit as a snapshot is freed, joined with the snapshots that remain** | Chosen. A row of 128 bytes covers 42 days of a dataset. The report must read the period's snapshots. |

The bit is for an hour, so that no time zone is stored. Calendar days fail for a job that runs around midnight, which then has two backups on one day and none on the next, and any fixed edge fails for some site's hosts. So a night is centred on the circular mean of the dataset's own times.

## Refusals and expiries

Refusals were kept out of the log since anyone can cause them. They now have a topic of their own, need a verified certificate, and are limited for each credential. Policies' expiries have another topic, and are written in the entry of the Raft log that makes them, so none is lost or made up.

## A hold on a host

Holding each new snapshot as it arrives would reuse the held life. But removing the host's hold could then not tell its holds from those that operators set one by one. So it is a setting that the planner and `forget` read. Whatever expires without knowing of it is caught at the last step: the site that has the hold undeletes where it would release, and nothing is freed without that site.

## Figures

`BenchmarkFleet -nights 55` has 660,000 snapshots. On a badly overloaded machine, `report --all` took 0.21 s, `usage` 0.04 s, and `report --since 30d` 25 s, as the mean of two runs. The last loaded the period's 360,000 snapshots dataset by dataset. Their rows are in the order of their IDs, so each was a read at a random place, and so was its verdict, which the report does not need.

It now reads all rows once, in their stored order. These are three alternating runs on one catalog, with about one core's worth of three busy ones. Both ways gave each dataset the same counts.

| Seconds | By dataset | In the stored order |
|---|---|---|
| `--since 30d` | 13.4, 10.9, 12.2 | 3.3, 2.9, 3.5 |
| `--since 1d` | 1.4, 1.6, 2.0 | 3.1, 3.0, 3.3 |

So a short period got dearer. Auditors ask for long ones, and I kept one way for all. The 3 s are processor time, which four readers share, and half of it decodes fields that the report does not need. The bit at each commit would still be far faster to read.
