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
