# Restoring many hosts from an old store

## The problem

After 60 nights, hosts that restored together got a fifth of the spindles' sequential rate. The target is half.
All figures are from [`test/restore-speed`](../docs/dev/lab.md#restores) on twelve spindles, with files that are half text and have 0.3% of their chunks rewritten each night. It runs no collection.

## Where the seeks went

A log of every window that the nodes opened, while eight hosts restored 240 MB each:

| Shards | Windows | MB |
|---|---|---|
| Of the first backups, about 1.2 MB each | 1,179 | 1,294 |
| Of the 60 nights, about 70 kB each | 4,577 | 315 |

So a fifth of the bytes asked for four fifths of the seeks. A host's night is a pack of about 600 kB, and that is cut into eight shards on eight disks.
No window was read twice. The disks' queues joined the requests into 3,596 reads of 3,092 MB. **Half of those bytes were the gaps between joined requests.** They were thrown away, and sought again a second later.

On each disk the shards of one night lie side by side, and over the whole restore nearly all of them are wanted. Only the moments differ.

## The roofline

An operation of 4 MiB takes 29 ms, which is 72% of the sequential rate. Three of eleven shards are parity and lie between the others, so reading everything in such operations gives 53% in stored bytes.
The chunks that later nights have replaced are read too, which leaves about 45%. Compression adds to what a host sees. A shard of 1.2 MB with a seek of its own gives 43%, and one of 70 kB gives 4%.

## Options

| Option | Verdict |
|---|---|
| Code small packs narrower | One seek in place of eight, for up to three times the space, and a change of format. Not built |
| Rewrite the newest snapshot in order | An edit every 20 MB costs the copying of 20 MB, and collection may copy only as much as was ingested. Not built |
| Have hosts announce their whole plan | Exact, but a host of 167 GB wants a night's next shard gigabytes later, and the site would have to remember millions of places. Not built |
| **Read the neighbours with the wanted shard** | Nothing stored or sent changes, and it serves `dump` and old hosts too |

A spindle now fills an operation with the data shards on either side of the wanted one. They wait in memory like any window, and then go to flash.
Where only a few of a site's hosts restore, most such guesses are wrong. So each disk keeps an account, to which a right guess returns its bytes and a seek's worth, and it stops at a debt of 96 MiB.
Small and large shards have an account each. Wrong guesses therefore cost a disk a second at once, and then 2% of its time, beyond what right ones have saved.

Reads; MB; seconds of the busiest spindle. Each is one run on one store, on four busy cores:

| | Eight hosts | One of them alone |
|---|---|---|
| No guesses | 3,596; 3,092; 3.99 | 748; 199; 0.67 |
| A debt of 32 MiB | 1,747; 2,064; 2.53 | |
| 96 MiB | 1,382; 1,997; 2.12 | 493; 998; 0.87 |
| 64 MiB for small shards, 12 for large, and savings of up to 128 | 2,013; 2,137; 2.55 | 527; 986; 0.87 |

**A wrong guess of mine:** that the lone host lost its time among the large shards. It wants an eighth of the small ones, which is just where a guess breaks even, so no limit on the debt helps it.
A spindle now guesses only while twelve requests wait. On a second store of 200 MB a host, with `--slow 4` so that the disks and not the cores had the queue:

| | Before | After |
|---|---|---|
| Eight hosts | 2,400; 2,812; 2.99 and 2,071; 2,503; 2.59 | 1,369; 1,763; 1.88 and 1,243; 1,839; 1.75 |
| Four | 1,347; 1,239; 1.47 and 1,399; 1,201; 1.53 | 995; 1,464; 1.38 and 967; 1,489; 1.38 |
| One: the busiest spindle | 0.43, 0.39, 0.38 | 0.54, 0.40, 0.38 |

With four hosts the nodes took 24.9 and 24.0 s of processor time for a gigabyte, against 20.3 and 22.6, and the restores were no shorter.
Eight took 10.3 and 9.7 s against 15.4 and 12.3, which is **26 and 28% of the sequential rate, up from 17 and 22%**. The cores were a limit too, and nothing here has run on a quiet machine.

One large file from a new store took 5.3 and 6.0 s against 5.2 and 5.2. The slower run had 716 reads where the others had 609 to 631, and I did not find out whether guesses or reads of parity caused them.

## Scattered chunks and connections

A host cut each batch into a request for each holder, and in an old store every edit has a holder of its own. A shard of which under four chunks are wanted now goes with the chunk before it.
In one pair of profiles, the nodes' TLS handshakes fell from 2.5 to 1.7 s of 21, and their whole time from 13.1 to 12.3 s a gigabyte.

## What is left

- The bench restores all of a site's hosts, which suits guessing best. For a hundred of Halvard's 12,000, the neighbours mostly belong to hosts that are not restoring, and it gains little. Their nights are larger, and so are their shards. That was not measured.
- A guess that is used after it has gone to flash pays back nothing, so a long restore guesses less than it could.
- A read that waits 500 ms is also computed from parity, even if every disk is as far behind. With `--slow 8`, 960 MB of noise from a new store took 1,132 MB of reads.
- Keeping parity in volumes of its own would raise the roofline by over a third.
