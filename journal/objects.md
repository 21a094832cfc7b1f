# Objects go through the pipeline of snapshots

## The problem

A backup is long, has one pin and one commit, and its host knows last night's version of each file. An object is one request among thousands a second. Its client knows nothing, and last night's version has another key.
`internal/buckets/content` does the host's half of a backup at the node, and then uses the same store, offers and gate.

## Choices

**Not `ingest.Upload`.** That takes compressed blocks, expands and hashes them, and signs a receipt. A node would compress chunks that the site has, and hash each twice. So `content` looks names up first, and calls what `Upload` calls.

**A proof looks up every chunk again.** A copy, joined parts and a plain PUT then need one rule, and no argument about what keeps their source. A copy costs a lookup for each chunk, and reads only the chunks that a range cuts in two.

**Requests that begin within two seconds share a pin.** The first design was one pin for each node, which moved on. But a pin that moves leaves a trace, for which collection spares the packs behind it, and offers end only with their pin.
No request waits for its pin, since the gate keeps data safe without one. A busy node adds about one entry a second to the log.

**An object's chunks stay in an open pack.** Windows of 2 MiB bound the memory, and writing each at once would have made packs as small. Small objects leave at once, and share packs as small commits do. So no writer waits for company.

**Memory is shared by owner.** One semaphore came first. A model that wrote none of it saw that one host's slow requests could hold all of it.

## Finding last night's object

`manifest.SimilarObject` cuts a key after its date, seeks the key before all that have that start, and so learns the previous date. It then seeks the same rest under that date. In 100,000 keys, none of the test's 18 layouts reads over 12 nodes.

| Option | Why not |
|---|---|
| `Likeness`, as for files | It sees only the leaves that changed. With 2,000 keys between two nights' objects, a site fetched 739 KB after a cut, for a change that is stored in 11 KB |
| An index from masked key to newest key | A second tree to store and merge. Masking all numbers also makes one series of `base/5/16383` and `base/5/16384` |
| Recording the base in the entry | A site that is three nights behind lacks that base. Searching its own tree finds one that it has |
| Cutting after the last number | That finds the previous file of tonight's backup |
| Cutting after the first number | In `host0012/2027/02/01/` that finds another host |

Two guesses failed on real layouts. Trying only the previous date missed files that pgBackRest's incremental backups leave out, and WAL-G puts a marker between two folders. So eight dates are tried.

The receiver searches only for objects of which it lacks a chunk. Putting the search into `Diff` would have charged every check, and every key of a bucket of random names.
The price is that a multipart object's list of extents travels whole, which is 0.06% of its size.

A restore point is in a dataset of its own, and at first took its base from there. After a cut it raced its seal for the same chunks, and in 13 of 24 runs fetched them whole. So both build on the newest seal that the two sites list.

Sites open gzip objects as they do gzip files. At first only a part with a gzip header was held back for that, so later parts go by the key's ending. A second full backup of 96 MiB, with `--gzip`, then sent 1.2 MB where the first sent 37.

## Beside MinIO

These are from [`meshvault-lab buckets`](../docs/dev/lab.md#buckets) and MinIO 2025-01-20. All sites and the client shared eight cores of a busy machine, with their data in memory, so no fsync cost anything.
Each figure is one run. The pages are made up, and compress to 0.37.

| | Meshvault | MinIO |
|---|---|---|
| Second full backup of 320 MiB at four sites, links a tenth as fast: seconds | 2.6, and 7.8 beside two other runs | 149 |
| MB on the WAN | 14.1, 14.3 | 1,069 |
| The same with `--cut` | 4.5 s, 16.1 MB | |
| The first full backup: seconds | 13.7, 13.6, 23.7 | 152 |
| A log segment of 16 MiB every two seconds, at a second site: median seconds | 0.33, 0.35 | 0.57, 0.47 |
| The slowest of 16 | 1.08, 1.12 | 1.37, 1.28 |
| The slowest, at all four sites | 2.9, 3.3 | 5.3, 4.8 |
| Until it is confirmed, median | 0.10, 0.10 | 0.05, 0.05 |
| PUT of 1 GiB of noise, three nodes: seconds | **1.68, 1.69** | 1.08, 1.12 |
| Six nodes | **1.33, 1.81** | 1.29, 1.20 |
| GET of 2 GiB, three nodes | 0.99, 1.57 | 1.21, 1.25 |
| Six nodes | 1.25, 1.88 | 1.25, 0.99 |

The worst PUTs, while other work had the cores, took 2.4 and 3.3 times as long as MinIO's. Segments that ran beside two full backups took up to 14 s.

**Bounds.** The second backup takes 11 s of processor time, which is 1.4 s on these cores, and its bytes need 0.5 s on the links into the farthest site. A segment needs about 0.15 s to be saved, cross and be announced.
A segment that closely follows another waits up to a second for the next seal. A PUT is bound by processors. It takes 10 s of their time for each GiB, and MinIO 6, since three nodes send, encrypt and write three copies where MinIO has one and a half. With six nodes both take 7 to 9.

| Change | Its gain, from one noisy run each |
|---|---|
| A seal's check first stores the objects that have arrived. They were in open packs, so it asked for a plan, which took 0.2 s in the logs | Median at a second site from 1.17 s to 0.74 s. The receiver's packs of objects then close at each seal |
| Long blocks for an object that shares nothing with its base, as a host makes for logs | Processor time of ten segments from 19.1 s to 17.2 s |
| Packs of 7 or 3 MiB in place of 16, on the guess that copying was slow for lack of warm memory | None: 11 s of processor time in place of 10, twice. It was three lines, and was not kept |
