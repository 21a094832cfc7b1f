# A catalog that has seen thousands of elections

## The problem

[Each leader writes a log of its own](forked-logs.md), and no log is ever dropped. [The benchmark](four-writing-sites.md) played 2,000 elections, which is about five years.
A night then cost the leader 6.2 times as much, and a site that joined listed nothing in five minutes.

The code showed six costs that grew with the logs:

| Cost | Paid |
|---|---|
| Decoding every log's head | Several times in each exchange of a link, and at each look at the trash |
| Going through whole vectors | For each record that a link sent |
| Decoding or skipping the four acknowledgements' vectors | At every lookup of a snapshot that another site lists |
| Decoding the last checkpoint's span, and a rebuild's goals | With the row of counters, in nearly every command and question |
| Reading the next record of every log that a peer lacks | For each batch. That was 2,000 records of up to 24 KB, to send one or two |
| Four `Seen` records with a whole vector | For each election. 2,000 elections wrote about 100 MB (computed), which every site took and a new one replayed |

The joining site met the last three at once. It also answered each batch with a whole `Seen`, since each opened a log.

## Options

| Option | Result |
|---|---|
| Leave out of every vector the logs that a checkpoint spans | Not built. A vector is evidence in some fifteen rules, and each would have to know what the vector's author had folded. A site that is rolled back past the checkpoint must still be told apart from one that has it |
| Write `Seen` relative to the last checkpoint | Not built. A change of leader ends a checkpoint that is being written, so it fails just when elections are frequent |
| Keep the records, and make each site's own work follow what changes | Built first, as "Keep closed logs out of a site's everyday work". **The ratio stayed at 6.2.** The new site had everything after 135 s |
| The same, and acknowledge an election by what has changed | Chosen. **The ratio was 1.24 and 1.39 in two runs, against a target of 1.1.** The new site had everything after 81 s |

These are runs of 400 hosts, with all nodes on six cores of a machine whose load was 100 to 260. There the earlier code had a ratio of 4.1, and I did not join a site with it again.
In another join, beside a compiler on the same cores, the site had not finished its replay after two minutes.

My wrong guess was that the measured night was all decoding. After the first step its backups took little longer than before, but the copies came 40 s late. The sites were probably still passing the elections' records around.
So the first step's gain does not show by itself in that benchmark. `TestANightReadsNoMoreAfterManyElections` shows it, since it also runs without the second.

## What was built

No vector has changed its meaning, and no log is dropped.

- The row of counters names the few logs that have grown lately. "What has grown since?" reads only those.
- A link folds away the logs on which both ends agree, and remembers the next record's place in the others.
- Acknowledgements, goals and the checkpoint's span are stored so that one entry can be read without decoding the rest.
- A site that replays a history acknowledges its logs once, at the end. A log that is not synced waits for that answer, and so gets it at once.
- `SeenMore` names the site's last acknowledgement, and the logs that have grown since. Only a synced site writes one, and only because of an election.

A reader may lack the record that a `SeenMore` builds on. It then ignores the `SeenMore`, which is the state that it would have had if a checkpoint had dropped both.
That can't last, since a site answers each checkpoint, start, rollback and change of members with a whole `Seen`. A retired site answers nothing, so its acknowledgements are no longer dropped.
I first meant to keep such a record as a partial acknowledgement. A new site would then have held a thousand open logs throughout its replay.

The first version read the list of recent logs inside a command, where the stored row is behind. A site's acknowledgement then left out the log that it was for, and no site became synced.

## What still grows

I have not profiled what is left of the ratio. The measured night follows a restart, and may include a checkpoint with its 2,000 pages.
While a site replays, its rebuild's row has whole vectors, and reading that was a fifth of its leader's time.

A log costs a row, its last record, and a page of each checkpoint. A whole vector goes with each greeting, each start and each record that expires snapshots: 24 KB after 2,000 elections.
A site that can only pull its records, because no other site can call it, still has every log's next record read for each batch.

# A mass expiry

The leader released 1,000 lives in one entry and then rested three times as long. Other sites took each such record in one entry too, as they did a policy's page of up to 2,000.
`BenchmarkLife` gives the processor time of one node for each step of a snapshot's life:

| Step | Commit received | Listed here | Another site's claim | Expiry | Trash period starts | Own release | Another's release | The last release, which frees it |
|---|---|---|---|---|---|---|---|---|
| µs, one run on the loaded machine | 214 | 159 | 35 | 144 | 118 | 145 | 61 | 335 |


- Starting the trash period, releasing, expiring and tidying are now [bulk work](bulk-work.md), in entries of 64 to 256 lives. The leader does not rest after a whole batch.
- A receiver counts a release or an expiry by its lives. A release names one in 12 bytes, so the smallest part of a backlog could have freed 340.
- Each scan inside an entry went through all the keys that the entry had written. It now looks one answer up.

**That did not make it faster here.** `scale measure --acts expire` freed 236 snapshots a second, against 254 before and a target of 2,000. Each is one run, with twelve nodes that kept six cores busy.
The nodes took 104 s of CPU against 113, or 1.8 ms for each snapshot at each node. So the rests were not the limit on this machine, and the figure on one with a core for each applier is not known. The longest entry was not timed.

In a profile the appliers had 59% of the time, and decoding snapshots 20%. Next come Pebble's reads at 12%, and a checkpoint's trim at 10%.
The target needs about a third of today's cost for a snapshot, so a cache of decoded rows alone will not reach it. Applying a received commit was not made cheaper either.

Freeing in steps of 100 made a long chain of successors quadratic, since each step walked the rest of it. The short cuts now answer that.

# The report during a return

`report`, `/metrics` and the overview took 7 to 11 s at a returning site, and about 1 s on any mesh. These causes were read in the code, and the changes have not been timed:

- Before it counts on a site's copies, the report fetches that site's records for up to 5 s. It no longer tries while it lacks over 2,000, and calls the site away at once.
- Each report made a new connection to each site. It now keeps them.
- It waited for verdicts, then for the sites, and then read the changed datasets. The three now run side by side.
