# Where imported history goes in a dataset

## The problem

`latest` and retention follow cause and effect: a snapshot's order is a Lamport counter, and a policy lets a snapshot give way only to a
descendant. A history that is imported after the host's first real backups breaks both, if it is committed like any other. The copy of
2021 would be the newest, the dataset's only head, and the one successor to which last night could give way.

## The options

| | For | Against |
|---|---|---|
| Commit as usual, and mark the record as backdated | The lineage stays one chain | Every reader of heads needs an exception: the report, the choice of base, siblings, the order of replication. The last import can't expire until another backup follows it. The record's format changes |
| A dataset of its own | No change at all | `restore 2022-03-01` and one policy for the host are the point of importing |
| **Order zero, outside the lineage** | Whatever goes by order already treats it as oldest: it replicates last, is no head, and succeeds no real backup. No record had order zero, so the format stays | Imports need an order among themselves, and retention needs successors for them |

The third was built. The catalog's index puts the date behind the zero, so imports sort by date however they arrive. Retention links each
import to whatever is dated after it, and then runs as before. A test checks that importing the first 1, 40, 69 or all 70 nights of a
history keeps the same snapshots as having made them.

## What was left

Between an import and a real backup only the dates can say which is later. A site whose clock is years behind therefore loses `latest` to
an import. The alternative, that a real backup always wins, is wrong in the usual case of a pilot: the old tool runs on for some days
after the first real backup.

One rule had to go for imports. `--keep-within` also protects what has arrived recently, as a guard against wrong clocks, and
would have kept all of a freshly imported history for that long.
