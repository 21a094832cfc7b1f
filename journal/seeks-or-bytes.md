# Seeks or bytes

## The problem

The first edit of a chunk costs every site one seek for its base. For Halvard's 50 million chunks that is 4.5 hours of 24 spindles, while the deltas keep the links busy for 0.3.
No layout helps, since nobody knows which chunks will be edited. Nor does reading through: one chunk in 54 is wanted, so they lie 3.5 MB apart, and a seek costs as much as 1.6.

**So the floor with deltas is 4.5 hours,** and the only way below it is to read no base. A whole chunk costs the far links 0.17 ms where its base costs the spindles 0.33.
If both work all night, 62% of the chunks come whole, and the night takes 1.7 hours (computed).

## Options

| Option | | |
|---|---|---|
| Ask for whole chunks once 48 segments wait at each node | It also fires when processors are short, and for a database, whose bases cost next to nothing and whose deltas save the most | Not built |
| Let an idle link fetch again, whole, the last delta that waits for the spindles | It needs no estimate. But those deltas cross twice, and a base's read can't be called off | Not built |
| Compare the links' queue with the spindles' | The leader takes only a minute of deltas at a time. Behind a backlog the links' queue is always the longer, and no chunk would ever come whole | Not built |
| **The same, counting the bases of the segments that have yet to start** | Below | Chosen |

The node that fetches a segment looks up its bases anyway. It now counts those that lie alone, by the rule of [hot bases](hot-bases.md). The leader times how long the site takes for each such seek while any is due.
A segment is asked for without its lone bases if both of these hold:

- The spindles have over 3 s of seeks ahead of them. So they never idle, and short nights keep their deltas.
- With the bases that still wait for a link, they would end after the links do.

Bases that lie together are always kept, and a site without spindles never asks. A chunk that comes whole is also stored whole.

## Built, and taken back

It is the commit 622a2498, "Fetch chunks whole in place of deltas while the spindles would end the night". Tests show that the rule decides as above, and that a spared segment loses only its lone bases and restores right.
d67a6051, "Read the bases of patches exactly when another site asks for them", goes with it, since the sender would otherwise read 4 MiB around each base that has left flash.

**Its gain was never seen.** This night should be one that the spindles end. They are 20 times as slow, and the links are slowed until a whole chunk costs the far site's half of what its base costs three spindles:

```sh
meshvault-lab night --workload scattered --nodes 3 --spindles shards --spindle-size 65536 --flash-size 24 --spindle-slowdown 20 --rate 0.01 --verify sample
```

The machine's load was 450 to 600, and neither build got past its first backups in three minutes. A rule that multiplies the bytes should not run before that night, and one that the links end, have been timed. So both commits were taken back.

The origin reads the bases of its own hosts' edits in any case. Hamburg has half of the hosts, so this rule alone can't bring it under 2.3 hours.
