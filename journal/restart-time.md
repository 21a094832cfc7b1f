# From a power cut to the first commit

At 11.7 million packs, a stopped site took 141 s to its first commit ([full counts](full-counts.md)). The aim is 45 s, with every check of the state kept.

## What a start waits for

| Step | Grows with | What it did | What it does now |
|---|---|---|---|
| [Proving the state whole](whole-state.md) | All rows | One thread, which copied each key and value | The digest is a sum. All processors share it, in ranges that begin where Pebble's files do, and copy nothing |
| The inventory's pass over the pack table | Packs | The CBOR library, which read each row three times: to check it, to find its end for `UnmarshalCBOR`, and to decode it | `cursor.Cursor` reads it once, into one reused `Pack`. Every other reader of the table gains too |
| The inventory's pass over the map of the shards | The node's shards | The library decoded each whole entry | The cursor reads three fields and skips the rest |
| A new copy of the state on the disks | All rows | One thread read, encoded, compressed and wrote in turn | Those overlap |

The first step comes before the others. The copy runs beside the inventory.

**The copy was not in the 141 s,** since that site had its shards in memory and so kept none. But each process begins a file of its own, and no commit is settled until two nodes have written their whole base. Reading the code showed that.

The bytes of rows, of the map and of the copy are as before. The hand-written decoders must follow the structs, so property tests compare them with the library's encoder.

## What was measured

Before the change, at 12 million packs, opening the state took 24 s on one thread, and decoding the table for the inventory 82 s of processor time. A prototype of the decoder took 0.6 µs a row, against 5.1.

**With these changes and a few more, [four starts at 12 million packs](aged-store.md#restarts) took 50 to 81 s, so the aim is missed.** No change was measured alone. `BenchmarkLargeTable` in `internal/site/keeper` times the three steps. Its node holds a shard of one pack in twenty, so it understates the pass over the map.

By calculation, on four cores the digest takes about 6 s and the table's rows 2 s. The copy did turn out the longest step, even with its parts read at the same time.

## Not built

- **Going on with the last process's copy.** It would take the base off the path, and with it 2.5 GB of writing, which is 13 s of a spindle. But a file's nonces are its offsets, and a torn end may have used some. It needs a new kind of file that continues another.
- **One pass for the digest and the inventory.** The inventory must read the table after the node's fence is in the log, which is after the digest.
