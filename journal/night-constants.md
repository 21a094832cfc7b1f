# The night's constants at Halvard's size

Each time and each bound on a count on the night's path was set in nights of seconds. This asks what it does in nine hours, with 12,000 hosts, 50 million chunks, 3.3 million segments, and 100 MB/s into the farthest site.
The answers come from reading the code and from arithmetic, unless they name a run. Sizes of buffers, and times that only pace a loop, are grouped.

## Wrong, and changed

| Constant | What it did | Now |
|---|---|---|
| `backlogAfter`, 10 s | The whole night made way | [Deleted](tonights-share.md) |
| `offeredNames`, 4 million | Full within an hour. Later snapshots counted as missed, and made way | The bound stays, and costs such a snapshot only a plan |
| `shortQueue` of hints, 4 MB | Small files' deltas were dropped all night, since a near site kept up | [Kept if any site is link-bound](savings-from-the-start.md) |
| `workPause`, 1 s | Each stretch of work began without savings | The same |
| `bodyLife`, 1 minute | An offer counted as at hand for hours, so each delta was first asked for by its ID, in vain | Not asked so after a minute |
| `crowd`, 4 | One commit made the disks rest | [Three such rounds in a row do](settling-at-once.md) |

## Wrong, and the subject of other work

| Constant | What it did |
|---|---|
| `openTimeout`, 15 s | Most of a large compressed file waited longer, and crossed whole |
| `freshFor`, 1 hour | A longer backup read its own packs again at its commit |
| The 1,000 pending snapshots | Past that a site did not collect, and one night has 12,000 |

## Costly, and left

| Constant | At Halvard |
|---|---|
| `bodyLife`; `bodyBudget`, 256 MB | The farthest site asks hours later, so its holder reads chunks and bases from spindles and codes them again. Only a cache on flash would hold a night's deltas |
| `leastBehind`, 8 MB | Larger segments are never cut while a near site keeps up. That costs only processors |
| `walkLife`, 10 minutes; `maxWalks`, 8 | A host with over 8 GB of change that waits its turn for longer has its diff made again. That reads only manifest nodes |
| `pathMemory`, 10 minutes | Beside hours of other traffic the least delay includes some of its queue, so a backlog makes way less. It still takes at most half |
| `maxSent`, 2^27 | One backup can add 8 TiB. Halvard's largest adds 430 GB in a night, and a first backup may reach it |
| `maxAge` of a pin, 72 hours | A first backup of 8 TiB needs 33 MB/s, or may have to send chunks again |

## Right at that size

| Where | Constants | Why |
|---|---|---|
| Host | `maxSlots`, 3 million names; `maxAlignerSpan`, 6 GB; `maxOutlined`, 512 GB; `maxHeld`; `maxInFlight`, 50 MB; `maxWindows`; `maxMoves`; `maxSightings` | They bound memory. Past them a host saves fewer bytes, and still finishes |
| | `maxFillTime`, `transferTime`, `replyWait`, `busyPause`, `pingTimeout`, `stallTimeout`, `StaleAfter`, the rests of failover | They watch one call or its progress, and not the backup's length |
| | `maxPasses`, 6; `longestCopy`, a day; `noRoomFor`, 30 days | They don't depend on size |
| Ingest | `commitTries`, 3; `maxRecent`, 1,000; `listsPatience`, 10 s; `maxDateAhead` | Each is for one host, which has about 55 snapshots |
| | `mostChecks`, `editsAtOnce`, `maxExpanded` | The first is off. The others queue work at one node |
| Pins | `Lease`, 30 s; `pinStep`, 0.5 s; `pinLife`, `pinIdle` | 3,000 running hosts renew 300 times a second, and the leader twice |
| Offers | `offerBudget`, 256 MB; `offerGrace`, 5 s | 300 GB of running backups at each node |
| | `heartbeat`, 1 s; `quietAfter`, 10 s; `forgetAfter`, 1 minute | A node names each running backup every second, so one of hours is never forgotten. 300 of them cost 5 kB/s |
| | `newsCalls`, `newsBatch`, `newsSpacing`, `newsTimeout`, `maxAnnounced` | A hundred segments a second is 0.1% of what they carry |
| | `maxDeferred`, 1,024; `lateOffer`, 3 s | Past them the check after the commit asks for the chunks |
| | `pushLanes`, `pushLife`, `pushPause`, `pushRest`, `pushTimeout`, `longestQueue`, `endingFor`, `maxEnding` | They serve idle links, and are unused in a long night |
| Schedule | `newestNames`, 4 million; `historyNames`; `PageNames`, 8 GB | 40 minutes of the links are queued, and larger needs sleep |
| | `maxMoving`, 256; `leastSpan`; `mostOverhead`, 4 s; `mostSlack`; `minWindow` | 256 segments of 256 kB fill 400 Mbit/s for 1.3 s. A cold segment of 64 bases takes 0.5 s |
| | `firstStall`, 5 s; `avoidFor`; `probeEvery`; `leftFor`; `muchLater`; a fetch's patience | They watch a link's silence, and not a segment's wait in the queue |
| | `stallTime`, 10 s; `stuckTime`, 30 s | A snapshot that waits its turn is exempt. A check that takes longer only lets history start beside it |
| | `maxAhead`, `maxLeading`, `maxFilling`, `repeatShare`, `historyShare`, `maxPasses`, `maxFailures`, the retries, `stepTime` | Each is for one job, or a share |
| | `sweepEvery`, 1 s; `sampleEach`; `nightSpan`, 12 hours; `mostWindow`; `maxMarks` | A sweep of 280,000 segments takes about 2% of a core. The others only feed the estimate, which keeps a longer night whole |
| Replicate | `unpackingPerNode`, 48; 24 and 8 checks a node; `flushEvery`, `flushAfter`, `gatherFor` | A site gets a hundred segments and one snapshot a second |
| | `encodeTimeout`, 30 s; `recodeWait`, 4 s; `storeWait`; `namedPatience` | Each is for one segment or page |
| | `baseSearch`, `aheadSearch`, `mostTraced`, `mostSearched`, `mostCounted`, `maxHurried`, `maxLoans`, `longestPark`, and the rests that grow with a look's time | They bound a search, or what an operator asks for |
| Gossip | `maxInFlight`, 32; `maxBytesInFlight`; `spacing`; `farBehind`, 4,096 | A night has a few records a second |
| | `settlePatience`, 2.5 s; `replyTimeout`; `lostAfter`; `grace` | Rounds run all night, so flash holds only seconds of shards. Records have a connection of their own |
