# The last check of the promises

The finished product was checked from outside, by a model that read the requirements, the manual and the lab, and none
of the product's code. It used [the drill](../docs/drill.md), and throwaway scripts that drive the command line for
what the drill doesn't cover. All of it ran as root on 16 cores of one shared machine, at a load average of 9 to 210,
with the nodes' disks in memory.

The build checked longest was d8c95e1. It had 54 minutes of load and faults in four drills, some side by side: 23,469 backups,
6,876 restores and 878 faults. No restore in them returned wrong bytes, and no node crashed. Three passed. **The one that was
to run for 30 minutes with every fault failed after 24**, because two rebuilt sites caught up too slowly. So the longest
clean drill is 22 minutes, with no fault that wipes a whole site. Of five findings, four are fixed and one is a stated
limit. The fix for the failed drill came last, and its build, 5a01526, has had only one drill of five minutes,
which passed but is too short to reach the state that failed.

## What was found

| | Found on | Finding | Fate |
|---|---|---|---|
| 1 | b0d9904, seed 270105 | **A node panicked when it was streamed the site's state.** That is how every empty, added or long-absent node joins once the log has outgrown 10,000 entries, so no site of any age could have replaced a node. | Fixed in d8c95e1. The same seed was run again, and the case was also forced: see "An aged mesh". |
| 2 | 34c8634 | A restore failed on a chunk that was rotten in all three copies. A backup within the next second exited 0, sent nothing, and could not be restored. | Fixed in f25191f. The same steps now send the file again. |
| 3 | 34c8634 | The same with no read in between: the next backup inherits damage that nothing has met. | Fixed later, in d8ec4a3: see [inherited-damage](inherited-damage.md). At the time, a backup never looked at the chunks that it reused. 3b748bf states it as a [limit of the first promise](../docs/promises.md). |
| 4 | 34c8634 | `init` accepted 101 nodes, past the stated limit. | Fixed in 36a1f7b |
| 5 | d8c95e1, seed 270105 | **A rebuilt site lists the old snapshots of one dataset at only 5 to 7 a second**, and two such sites missed the drill's two minutes for agreeing. | Fixed in 4345322, and measured below. No long drill has run since. |

The first came 464 s into a drill. It was in the wrapper that gives a full disk its ballast: Pebble compares two file
systems when it ingests a table, and the wrapper's type could not be compared. Every drill of up to three minutes passed
on that build, presumably because none wrote enough entries. **A short drill tests only young sites.**

The fifth is one cause behind 436 violations of `converges` and `kept`, one for each snapshot. Two sites were destroyed
at 1,285 s and 1,289 s. The drill then went quiet, and gave up at 1,466 s:

| Snapshots listed at | 1,345 s | 1,369 s | 1,400 s | 1,433 s | 1,465 s |
|---|---|---|---|---|---|
| hamburg | 4,001 | 4,001 | 4,001 | 4,001 | 4,001 |
| santos | 1,711 | 3,253 | 3,490 | 3,707 | 3,934 |
| singapore | 879 | 1,987 | 3,273 | 3,428 | 3,587 |

All that were missing belong to the longest dataset, of 1,122 snapshots, and two other sites listed them. The rates
suggest one snapshot of a dataset for each round trip, though that was not confirmed. At those rates the sites needed 10 s
and 85 s more. The promise allows ten minutes after transfers end, so this record doesn't show it broken, but it doesn't show it
kept either. The seed was not run again with a longer `--settle`.

The fix fetches a long dataset's snapshots up to 32 at a time. To measure it, an emptied site fetched one dataset of 800
snapshots of 20 KB through a relay that adds 200 ms to each round trip. One run of each build, side by side:

| Listed after | 4 s | 12 s | 24 s | 40 s | 68 s |
|---|---|---|---|---|---|
| d8c95e1 | 9 | 28 | 57 | 95 | 162 |
| 5a01526 | 225 | 614 | 763 | 800 | |

The last few dozen still come at the old pace.

## The drills

Four sites on shaped links, with all operations and the default `--settle` of two minutes, except with seed 270108. "Strict" leaves out
`roll-back`, `destroy-site` and `rot-site`, so 95% of the space must come back at the end, and not 25%. Every run that
was started is listed. Backups and restores are those that succeeded.

| Commit | Seed | Nodes a site | Load | Faults asked for | Backups | Restores | Faults | Violations |
|---|---|---|---|---|---|---|---|---|
| 34c8634 | 9101 | 3 | 150 s | strict | 1,864 | 1,325 | 81 | 0 |
| b0d9904 | 270105 | 3 | 464 s of 30 min | all | 2,751 | 686 | 86 | **1** (finding 1) |
| b0d9904 | 6101 | 6 | 3 min | all | 1,013 | 1,029 | 52 | 0 |
| b0d9904 | 12101 | 12 | 3 min | all but `rot-site` | 1,156 | 1,101 | 94 | 0 |
| b0d9904 | 3101 | 3 | 3 min | all but `roll-back`, `destroy-site` | 1,182 | 1,174 | 44 | 0 |
| b0d9904 | 3201 | 3 | 3 min | strict | 1,613 | 1,233 | 73 | 0 |
| b0d9904 | 6201 | 6 | 3 min | strict | 1,692 | 1,327 | 92 | 0 |
| b0d9904 | 270106 | 3 | 4 min, stopped | all | 1,396 | 400 | 50 | 0 |
| 3b748bf | 270107 | 3 | 90 s, stopped | all but `empty-disk`, `add`, `drain`, `rot-site` | 872 | 207 | 44 | 0 |
| d8c95e1 | 270105 | 3 | 24 min of 30 | all | 5,533 | 1,211 | 175 | **436** (finding 5) |
| d8c95e1 | 270106 | 3 | 22 min | strict | 13,790 | 3,006 | 457 | 0 |
| d8c95e1 | 12301 | 12 | 3 min | strict | 1,146 | 1,141 | 89 | 0 |
| d8c95e1 | 6301 | 6 | 5 min | all but `rot-site` | 3,000 | 1,518 | 157 | 0 |
| d8c95e1 | 270108 | 3 | 270 s | `destroy-site`, `cut`; see below | 2,330 | 319 | 179 | 0 |
| 5a01526 | 270105 | 3 | 5 min | all | 2,595 | 1,393 | 89 | 0 |

Seed 270108, with two hosts, five operations and `--settle 10m`, was meant to watch a long dataset catch up to the end.
It destroyed sites 157 times and agreed within a second, so it says nothing about finding 5, and is not in the totals above.

The two that were stopped gave way to the build with the fix for finding 1. Their records were checked as far as they
went. The two that failed ended before their last round of restores.

Three things passed, but deserve a look. All are from the 22-minute run:

- 42 of 152 `gc` calls and 6 of 275 `check` calls had no reply within a minute. The checker excuses them, since a fault
  at that site overlapped each. Only 21 collections freed anything, though every shard was gone at the end.
- The slowest `drain` took 105 s, and the slowest backup with a node out 7.3 s.
- A mesh with any wrong clock is not asked to stop waiting in `gc`, except by the space check at the end.

## Each promise, and how it was checked

| Promise | By the drill's rule | By script |
|---|---|---|
| A confirmed backup survives the loss of a node | `saved`, `whole` | At 3, 6 and 12 nodes: a backup made while one node was down, then a second node's disk erased, with and without killing the rest. `strace` showed each of three nodes syncing shards and log before the reply. |
| What a site lists, it restores, and the rest is hidden | `whole`, `kept` | Restores with two of 6 and of 12 nodes down. Rot beyond parity: files named, exit 1, snapshot hidden. Findings 2 and 3. |
| Siblings are kept, and catalogs agree | `siblings`, `converges`, `once`, `latest` | With a site that was added, and a retired one that returned. Finding 5. |
| One ID, the same bytes | `same` | Owners, ACLs, capabilities, setuid, devices, hard links, names that aren't UTF-8, a path of 9,000 bytes |
| No needed chunk is deleted, and space comes back | `kept`, `expires` | Expiry at one site while an absent one builds on the snapshot. Two collections at once, killed eight times. A host paused for 50 s in mid-backup while its base was forgotten and collected. |
| A site carries on when cut off or a node short, and heals | `alone`, `available`, `heals` | `node recover`; `status` with no leader |
| A backlog doesn't hold up fresh snapshots | None | Beside 300 MiB of backlog at 40 Mbit/s, 5 MiB took 1.0 to 1.3 s, against 1.05 s for the bytes alone. `hurry` worked. |
| Rate caps | None | Both directions of a link, a whole site, inside and outside a span, `--limit-upload`, bad values |
| The command line | The fields that it parses | 191 checks: JSON fields, every exit code but 3 and 12 (which the next two rows have), flags before and after arguments, `up` without root and reopened after each of three signals, 17 bad configurations, `mount` |
| Ordinary bad inputs | Clocks, full disks, rot | 79 checks: edits that keep size and time, files that change while read, dying dumps, unreadable sources, symlinks in the target, `--delete`, a 4 TiB sparse file, files saved on Windows |
| Access | None | 135 checks: what each role may not do, hosts kept apart, tokens, revocation and expiry, the audit log at another site, `/metrics`, no content on the disks |
| Retention | None | 43 checks: `--keep-last`, `-daily` and `-within`, refused policies, held, shrunken, partial and sibling snapshots, clocks years ahead, a full site |
| A lost reply makes one snapshot | `once` | A relay dropped a reply in 37 of 76 backups. Each succeeded, with one snapshot. |
| A million files in one folder | None | Peaks of 118 and 183 MiB in two backups, and 206 MiB in a restore. One changed file sent 11 KB. |

The four counted sets ran on 34c8634 and again on d8c95e1, where all passed. Those for the command line, retention
and the backlog passed on 5a01526 too. The second loss, killed collections, lost
replies, `node recover`, `strace` and the million files ran on b0d9904 or earlier only. Several first failures were the
scripts' own mistakes, such as forgetting that an added site has seven days of trash, and were corrected in the scripts.

### An aged mesh

After finding 1, three sites on d8c95e1 were given 11,500 snapshots, with one node down throughout, and 11,400 were
then forgotten and freed. In turn that node returned, another was emptied, a site was rolled back to before it all, the
origin was destroyed, and a site was added. Each time the site healed, and after the last four all sites listed the same
set and `check --read-data` passed. No forgotten snapshot came back, and no node crashed. That is past the threshold for
a catalog checkpoint, but nothing outside shows whether one was written.

## Is the drill as strict as it was?

The checker has not changed since 83eae87. The drill has, three times, and nothing had to be restored.

| Commit | Change | Verdict |
|---|---|---|
| 4247d91 | A full node is no longer restarted, and a site may be filled to the last byte | Stricter |
| a12aad2 | `gc` has its own actor at each site | Stricter: it races with more |
| a12aad2 | A destroyed site that had lost a founder gets `kit rebuild-site` first | Looser in one case, which had been a violation: such a site no longer has to form by itself. It stands because the runbook requires that step, and [the alternative is unsafe](drill-findings.md#a-destroyed-site-waited-for-a-node-that-had-been-removed). |
| 9344479 | The `revive` operation | Stricter |

## Not checked here

- Real power cuts, separate machines, real disks under the nodes, and drills of more than a few gigabytes or 24 minutes.
- A chunk that is damaged on its way to the site, and everything else in [Security](../docs/security.md) that needs a
  modified client or a stolen node.
- Credentials across a partition, renewal after 30 days, and a node's daily change of key.
- The console beyond its refusing a stranger, the alerts, the Debian package, macOS and Windows.
- The manual's figures for speed.
- Races inside a collection are tested only weakly: under load, [most collections free nothing](drill-findings.md#the-drill-missed-a-bug-that-was-put-there).
