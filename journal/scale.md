# Full counts on one machine

The question was whether anything grows faster than the job at 12,000 hosts, 50 million names and a million snapshots.
The results are in [Earlier runs at scale](earlier-scale.md), and [a later run](falling-behind.md) found more. The machine was overloaded throughout (load 35 to 160 on 32 cores), and the same
work varied by up to twice in CPU time, so the one comparison below ran both sides at once on the same cores.

## The driver

Twelve thousand `meshvault backup` processes would have measured the hosts' disks and start-up, and the splitter can't
make chunks of 8 bytes. So one process plays all hosts, with the product's own uploader and manifest builders. It is
a child process because a goroutine can't be kept inside a site's network namespace.

The first runs were built with cgo, which hides Pebble's cache from Go's collector. The product is built without it,
and so was every run in the docs.

## It was never the round trips

I expected the link or the leader's queue to be the limit. The first million names took 10 s and the second 21 s, with
the link mostly idle. Index lookups were 74% of the first site's CPU and 59% of the far site's. Each name is looked
up twice at each site, on arrival and at the gate, and each lookup sought through every overlapping table of level 0.

Bloom filters had been removed because they outgrow the cache (journal/index.md). Level 0 is bounded, so its filters
can't. A lookup that had lost a hedged race also ran to its end, just when the site was slowest.

| 3 million names, two sites | First site's CPU | Far site's | Listed everywhere |
|---|---|---|---|
| Before | 171 s | 151 s | 81.5 s |
| Filters on level 0, and cancelled lookups stop (6f3dacb) | 130 s | 129 s | 73.6 s |

I did not measure the two changes apart. I meant to filter the base level too, but Pebble's options go by a level's
number, and the base level moves as the database grows.

## The miss: cost grows with the store

Ten times the store costs 1.8 times the CPU for each name, where the aim was no growth. At 10 million names, reading
blocks that had left the cache was 36% of all CPU. Two things might halve the lookups, and neither was tried: letting
the gate trust packs that were written under the backup's own pin, and keeping recent names in a hash table. The second
was built later: see journal/index.md.

## Falling behind made the far site slower

Seven minutes into the large night the far site was storing 13,000 names a second, against 31,000 at the first, on
nearly the same CPU. I suspected a loop, and the profile showed none. Past two million queued names the leader drops
offers, so each later snapshot takes a plan and a third lookup of every name, and that lookup comes before the fetches
that are already queued. 8,758 plans were fetched for 12,000 snapshots. The backlog levelled off near 1,700 snapshots.
On 8 cores the night would probably have missed 30 minutes; I widened it to 12 rather than start again.

## Two queues had no real bound

- Each fresh snapshot had a goroutine. With 12,822 pending, the far site's largest node held 579 MB against 306 MB at
  the first: about 20 KB each. A full site stays in contact, and would pass 2 GB in about a week. Past 16,384, snapshots
  now join the backlog (aa2893a).
- Each snapshot may queue 32 segments however full the queue is, so that none starves. With large chunks that is 512
  names. With small ones it is the whole snapshot, and the far site's largest node sat at its memory limit, 1.93 GB.
  Past eight million queued names, snapshots now join the backlog too (0d3df41).

The large night ran with the first bound and without the second, and never had enough pending to reach the first.
No run or test has yet reached either.

## The catalog held

From 50,000 snapshots to a million, listing a host went from 14 to 24 ms. The commit rate fell from 2,200 a second
to under 1,000 for a time, but profiles at 450,000 and 800,000 snapshots had the same shape, and the load had risen from
74 to 127. A restarted node logged `ready` 19 ms after it began to listen. I take the 3 s until the site is healthy to be
the inventory of its shards, but did not profile it.

## A hundred nodes

The first run, beside the large night, hit its 70 s time limit while the whole site was restarting. Its night had
taken 68 s of CPU. The docs have the second run, which had the 12 cores to itself and passed in 52 s.
