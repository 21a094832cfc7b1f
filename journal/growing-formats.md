# Formats that grow

## The problem

Three releases had given the snapshot record seven layouts. Its ID was the hash of its fields encoded again, so a program that lacked
one field computed another ID, and each new field needed a new layout and a new protocol. A manifest entry had one byte of flags, and all
eight were taken. A builder could only write a whole list, and a name could not hold a `/`.

Carried entries, locks, disk images and buckets each needed one of these changed. So both formats were changed once, into forms that take
more fields. [manifest.md](../docs/formats/manifest.md) and [record.md](../docs/formats/record.md) have the bytes.

All times are from eight cores of a machine whose load average was near 80. They are good to a factor of two; counts and sizes are exact.

## Entries

| Option | Cost for an entry without new fields | Why not |
|---|---|---|
| Flags as a varint | None, but the mount flag changes its bytes | An old reader cannot skip a field whose length it doesn't know, so each flag is a new version |
| A count of tagged fields in every entry | 1 byte | Every node gets a new name, so the first night after the upgrade stores and sends every manifest again |
| A reserved extended attribute | None | No reader can be made to stop. An old restore would write a carried file over a newer one |
| **A bit of the type byte announces tagged fields** | None | Chosen |

Only the last was built. An entry with tagged fields pays 1 byte, and 2 for each short field. The carried mark takes up to 13 bytes and its reason.
Only a leaf with such an entry has version 2, and a leaf with a needless version is refused, so a list still has one encoding.
The pinned names of version 1 did not change.

A reader that skipped a field which names chunks would let collection free them. So an odd tag stops the reader, as a critical chunk does in PNG.

## Records

Version 4 is a map with numbered keys. A decoded snapshot keeps its bytes, and travels in messages as those bytes.
The other option, to keep only the unknown keys and encode again, makes every ID depend on all releases encoding alike, which was the old trouble.
The price is that a decoded snapshot holds some 220 more bytes, and that assigning to its fields does not change its ID.

| A nightly snapshot with two paths | Bytes | Decoding |
|---|---|---|
| Version 3, by c806e23a | 226 | 2.6 to 3.5 µs |
| Version 3, item by item (first try) | 226 | 7.4 to 10.8 µs |
| Version 3, padded to the longest layout | 226 | 3.2 to 4.2 µs |
| Version 4 | 216 | 2.7 µs |

Records have no odd and even keys, since the body's keys were already numbered. Every unknown key is ignored, and what must not be ignored raises the version.

Two guesses were wrong:

- **That a decoder would do for the old layouts.** A commit is encoded and signed by each node as it applies the Raft entry. A node that is
  upgraded with such an entry unapplied would sign version 4 where the others signed version 3, and its site's log would fork.
  So the old layouts can still be written, from the table that the decoder uses.
- **That a site refused a snapshot of an unknown version.** It took the record, acknowledged it, and dropped the snapshot for good, as it does
  any body that makes no sense. Only the protocol version had kept that from happening. Such a record now holds up its log.

One limit remains. A node applies a record once, so it does not act on an unknown key later, when it is upgraded. And nothing yet tells a
writer whether every node can read a later version.

## Partial edits

Readers accept any split, so an edit could just rewrite the leaves that it touches. But the tree would then depend on its history, and the next
full backup would share few of the edited nodes. Instead the edit feeds the ordinary builder, and hands it an old node unread wherever the builder is between
nodes. The result is what a full build makes.

`go test ./internal/format/manifest -run x -bench Edit`, with changes at random places:

| List | Changes | Time | Calls to the source | Nodes read | Nodes written | Bytes written |
|---|---|---|---|---|---|---|
| 1 million entries of 116 bytes | Full build | 2.2 s | | | 13,618 | 118 MB |
| | 1 | 0.15 ms | 4 | 4 | 4 | 34 KB |
| | 1,000 | 96 ms | 387 | 1,342 | 1,357 | 14 MB |
| An image of 1 TiB | Full build | 1.7 s | | | 214,940 | 664 MB |
| | 1 | 0.12 ms | 4 | 4 | 4 | 17 KB |
| | 1,000 | 42 ms | 843 | 1,864 | 1,851 | 7.4 MB |
| | 100,000 | 1.2 s | 3,314 | 80,092 | 79,278 | 300 MB |

The full builds include making up the items, and leave out reading an old list. An edit asks for the touched children of one node at a time, which bounds
its memory but costs calls. A caller far from its site should read the changed ranges through a cache first.

Of six deliberate faults in the editor, the random and counting tests missed three: a last node that becomes the top, fewer than five extents
before an untouched node, and a hole at the very end of a leaf. Tests that try every position catch them.

An edit is local only where nodes end by content. Where they all end by size, one more item moves every later boundary. That happens in a
folder whose entries all pass 512 bytes, and in a long run of one repeated chunk. Changing the rule would rename stored nodes, so it stays.

## Whole keys

| Option | Why not |
|---|---|
| A folder for each `/` | `a` beside `a/b`, and `..`, need cases of their own, and the order is not that of whole keys |
| Raw keys as names, under a new type of entry | Restore, mount, archives and the console would each need a guard, and so would every later reader. One that is forgotten writes outside its target |
| **Key and version escaped into one file name, in the same order** | Chosen. It costs a byte for each `.`, `/` or space, and restored objects have odd names |

Only the last was built. It needed no change outside the manifest package.

An ordinary directory with longer names would nearly have done, but keys and their metadata easily pass 512 bytes. So a key list has its own kind
of node, which may end after 2 items rather than 32:

| Random puts | At least 32 items | At least 2 |
|---|---|---|
| 1 among a million keys of 64 bytes | 34 KB | 32 KB |
| 1,000 among those | 13.9 MB | 12.8 MB |
| 1 among 100,000 keys of 516 bytes | 30 MB, in 1,816 nodes | 85 KB, in 7 nodes |
| Nodes in the list of a million | 13,618 | 22,119 |

## An independent test

A model that wrote none of the code built a mesh with each earlier release, and one that went through all three. They had jobs, partial and flagged snapshots,
imports, siblings, holds, trash, quotas, revocations, seed disks, and added, retired and rebuilt sites, as far as the release had those.
The nodes were killed amid backups. In one more run for each release, a node had been down from the start.

After the upgrade, the IDs, lists and restored bytes were the same, and no node's state differed from its site's. Of 200 files, the first backup read the one
that had changed, and sent 22 KB for its 20 KB. An empty site also caught up from each release's catalog after 1,127 of 1,150 snapshots had been freed.

The record's changed tests are as strict as before. They pin the same seven IDs, now from bytes that the third release wrote.
