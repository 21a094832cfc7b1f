# The store and the catalog as parts

## The problem

`store.Store` had 123 methods. Code that served a restore was handed the means to drop a pack, and any method could reach the writer's lock or the reader's cache.
`catalog.Catalog` had grown back from 108 methods to 135 since [its first split](catalog-split.md), as buckets and locks came.

Whether a read might call a chunk absent hung on a value in the context. A caller who forgot it got "absent" for a chunk whose disk was only unmounted, and no error.

No stored byte, Raft command or message was allowed to change.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| An interface for each caller | Collection had one, of 15 methods. It narrows the caller, but the state stays shared, and each new method is written twice. |
| A package for each part | The store's parts share the located copies of chunks, frames and the rewriter. The catalog's share one row for each snapshot. All those would have become public. |
| Types in one package, each with its own state and named links to those that it uses | Chosen. |

The lines came from a table, made by the type checker, of the fields and methods that each method uses. Grouped by the state that they touch, the methods fell into parts with no circle among them.
A program then rewrote the calls.

## Result

| The store's part | Its own state |
|---|---|
| `Activity` | When the node last served a caller |
| `Table`, `Capacity` | None |
| `Health` | The shared reviews, and the packs' shapes |
| `Locator` | Where chunks were last found, and which are wanted from other sites |
| `Reader` | The cache of manifest nodes, and the proof that it needs |
| `Prefetcher` | The reads ahead that are under way |
| `Writer` | The blocks that wait for a pack |
| `Reclaimer`, `Salvager` | None. Only they drop packs or give them up |

`store.Chunks` has all but the last two, and is what serving code gets. `Store` has five methods, and the largest part, `Writer`, has 28.

`Catalog` has no methods. Its parts are `Snapshots`, `Log`, `Listings`, `Lives`, `Tallies`, `Trash`, `Retrials` and `Buckets`. The largest is `Snapshots`, with 33, which only reads.
Only `Log` holds the site's key, and only `Trash` knows of pins.

There is no default read. A caller names `Lenient` or `Conclusive`, which are different types, and collection has only `ProvenNodes`.

## What went wrong on the way

A context travels with each call, but a reader stays where it was put. `nameset.Cache` kept the source of whoever first asked about a tree, and backups and restores share that cache.
With the proof in the source, a restore would have read through a backup's lenient one. The cache now keeps only what has been read, and each caller brings its own source.

## What it did not gain

The guess was that most callers would need one part. Of those that use the catalog, `ingest` and the test restores get only `Snapshots`. Most others use two parts or more, and still get all.
The gate, `ingest` and replication each use most of `Chunks`. Repair gets all of `Store`, with the layers below the chunks, since it moves shards.

The catalog's private `update`, which applies records, was not split. Its 80 methods write the same rows in an order that decides what is logged.
