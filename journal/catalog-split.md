# Splitting the catalog

## The problem

By the time of the split, `catalog.Catalog` had 179 methods, and 85 more on its `update`, in 5,677 lines.
The type was the signed logs, the members, the settings, the audit events, the rebuild and the snapshots at once. Any method could touch any table,
so no part could state an invariant of its own, and code that read one setting had to be handed all of it.

No stored byte, key or Raft command was allowed to change.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Embed a type for each part in `Catalog` | Every method is still on `Catalog`, and every caller still gets them all. |
| The ledger on top, calling parts that register with it | The parts depend on each other. A join binds releases, a retirement exposes expiries, and an acknowledgement restarts freeing. Each would need a hook, in an order that decides which records are written. |
| The catalog on top, calling parts that know nothing of it | Chosen. The order stays in two short functions, `update.apply` and `update.finish`. |

All state is in the tables that a caller passes, so most reads needed no receiver at all, and became functions: `settings.Get(r, topic, key)`.
Those that depend on a node's configuration are methods of `members.Mesh`, which has three fields. A part writes through `ledger.Appender`, which has one method.
The few changes that end a wait without appending a record need a second, in `members.Writer`.

## Result

| Package | Lines |
|---|---|
| `ledger` | 475 |
| `settings`, `events` | 404, 91 |
| `members` | 635 |
| `rebuild` | 470 |
| `machines` | 291 |
| `catalog` | 3,486, with 108 methods on `Catalog` |

To show that nothing changed, the model test hashed all of a site's rows after each change, before and after the split.
Over 100 seeds and 296,445 changes, the hashes were the same.

## What it did not gain

The guess was that many packages would stop importing `catalog`. Files that import it fell from 100 to 81, but packages only from 24 to 23: nearly all that read a setting also list snapshots.

`Catalog` was still large. What was left is the snapshots' queries, and their expiry and release, which share one stored row for each snapshot. [A second split](store-and-catalog-parts.md) divided that.

Two rows are shared between the parts, since splitting them would change stored bytes: the counters, and the state of a rebuild. They are in `catalog/internal/table`, with the list of all tables.

The tests' switch for the rule "sync first" no longer reaches joins and retirements, which now always obey it. The story that proves the rule necessary still fails without it.

## Callbacks and words

Five callbacks were set on finished parts, which hid who depends on whom. They are now arguments. Gossip and the replicator seemed to need each other,
but gossip needs only the table of links, which is now made first. The store and gossip do need each other, but the store only in its background work, so it gets that as an argument of `Run`.

In the code's names, "doubt" is now of an expiry, "spare" a shard and "rebuild" a site's catching up. [The architecture](../docs/dev/architecture.md#words) has the words that took the other meanings.
What users see keeps its words: `kit rebuild-site`, and the state `doubtful` of `restore-hosts`. Renamed fields keep their stored keys through tags.
