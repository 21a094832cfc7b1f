# How fast a returning site reads what it missed

## The problem

Records travel in one causal order, so a site that returns learns of tonight's snapshots last. After twelve nights Halvard's far site lacks 108,000 snapshots, and the target is 30 s.
[Bulk work](bulk-work.md) gets two thirds of the applier. So a snapshot, with its verdict and two claims, may cost it 185 µs.

## The limits

`go test ./internal/snapshots/catalog -run - -bench 'Backlog$' -benchtime 1x` applies three nights of 9,000 hosts through Raft and Pebble. Each snapshot has its own commit, verdict and claim, as after a real night.
The applier took 230 µs a snapshot, on a machine with a load of 45 on 32 cores.

| Limit for 108,000 snapshots (computed) | Seconds |
|---|---|
| The applier, with its rests | 37, and more for the second claim |
| Some 90 MB of records, with 512 KB under way on a round trip of 250 ms | 44 |
| 430,000 signatures at 70 µs, on one core | 30 |

The second was a surprise. No run had shown it, since the loaded appliers were always slower.

| In the applier's profile | Share |
|---|---|
| Looking up the old value of each written row, for the digest. Most are new rows | 23% |
| Decoding | 15% |
| Putting every write into an indexed batch; committing that | 9%; 9% |
| Reading rows that are not in memory | 7% |
| Seeking children that came before their parent | 5% |
| Reading the policies, of which this benchmark has none. Each one's JSON was decoded twice a commit | 5% |

## What was built

No entry, row or message has changed, apart from the last item.

- An entry gives Pebble only each row's last value, in order. Writes reach an indexed batch only when a scan may meet them.
- A large entry's old rows are looked up by up to four goroutines.
- A batch of commits reads the policies once, and again after a setting.
- Whoever follows datasets' changes made the applier decode each written snapshot again, up to twice. It now reads two fields.
- A link widens its window up to 2 MB while replies come within 750 ms, and narrows it otherwise. A fixed 2 MB would make a slow receiver refuse batches for lack of time, and all behind those are sent again.
- A receiver decodes a record once before its entry, where it did three times, and checks signatures twice as far ahead.
- A new leader's count of its backlog loads each snapshot once, not twice, on up to four goroutines. The loop that stores buckets' lists of keys no longer reads the backlog's other snapshots.
- From format 6 on, a checkpoint's trim takes 100 records an entry, not 1,000.

The benchmark ran once before and once after, side by side, at a load of about 600. These are CPU seconds from its profile:

| | Before | After |
|---|---|---|
| The applier's own thread | 9.2 | **7.5** |
| Of that, the digest | 2.2 | 0.6, and 0.9 on other threads |
| The rest of committing | 0.8 | 0.8 |
| The catalog's rules, with their reads and writes | 6.1 | 6.0 |

So nearly all the gain is the digest's. Writing each row once shows none within this noise, and the benchmark has no policies and no followers. The link's window and the count were not timed.
That is about 190 µs a snapshot, and **over 31 s for Halvard's return (computed), so the target is still missed.** On the clock the new code was the slower, 926 µs against 770. At that load a goroutine waits long for a core, which the lookups side by side may make worse. It needs a run on a quiet machine.

## The window in the simulation

`--world backlog` gives leaders a [window](pending-window.md) of one or two snapshots, and cuts sites off. Three of its first six seeds never caught up: a refill waited until fewer than half a window could start, and half of one was rounded to none. The real window of 4,096 was not affected, and all six now pass.

## Options that were not built

| Option | Why not |
|---|---|
| Check only the last signature of each log in a batch, since the hashes chain | A record's hash leaves out its signature. A site would store and pass on signatures that nobody has checked, and once a checkpoint has dropped the next record nothing else vouches for it |
| Keep decoded snapshots for the length of an entry | It would save about 3%. My guess that decoding was most of the cost was wrong: Pebble is over half |
| Provisional records of tonight's snapshots, to fetch their data ahead | It needs a message, and a second source of truth in the scheduler. The links are not idle meanwhile, since they fetch the newest snapshots that the site knows. It would gain seconds of a catch-up that takes nine days. It is the only option that holds at ten times |

## What is left

**The return itself was not timed again.** In the one try the machine's load was 500, and each node got an eighth of a core. So the targets for that night's commits and copies are neither met nor refuted.
An ordinary night of 3,000 hosts at 720 times the real rate had a commit p99 of 0.09 s and a copy p99 of 0.29 s, at a load of 50. It took 7 of the run's 10 cores, so a return on top of it needs a lower speed.

At the real rate, 22 backups begin in a minute. A minute's disturbance so reaches 0.2% of a night's, and can't move its p99. At 360 times the real rate it reaches two thirds of them.
What real sites would feel all night is the fetching of history, which has not been profiled by itself.

In that try's profile, the returning site spent more on signatures than on applying (0.84 s against 0.57). At a healthy site the report's rereading of datasets came first, with 18%, but its nodes had just started.
