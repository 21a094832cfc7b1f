# Keeping rot out of the next snapshot

## The problem

[The final check](final-check.md) damaged a chunk on three nodes, backed up the unchanged source, and got exit 0 and a snapshot that could not
be restored. The gate trusts every subtree of a listed base, and an upload is dropped if any pack has its chunks. So damage is inherited from the base, from
other hosts' data, and at receiving sites.

## The options

An unchanged backup through six nodes, on five cores at a load of 60, with all in the page cache. The median of seven, and the nodes' processor time.

| Before a commit | 66,000 files | One 2 GB file | Grows with |
|---|---|---|---|
| Nothing | 0.33 s, 90 ms | 0.020 s, 28 ms | |
| Read and authenticate all of the snapshot | 0.61 s, 1,684 ms | 0.62 s, 2,841 ms | The dataset |
| Only find its packs, which any check of "its" files must do first | 0.45 s, 594 ms | 0.047 s, 111 ms | The dataset |
| **Nodes watch their files, and the commit asks them** (d8ec4a3) | 0.25 s, 72 ms | 0.013 s, 25 ms | What was touched |

The first and last rows differ only by noise. The middle two were `front/readback.go` with its limits lifted, and with `Have` in place of the read. The full read moves
bytes between nodes, which a check where they lie would not, but no site of Halvard can read 180 TB a night either way.

I had set out to stat each inherited shard file. But the gate is quick because it never learns which those are, and finding out costs
seven times the whole commit. Turned round, the question is cheap: a node knows which of its files anyone has touched, if it asks the kernel.
That also covers deduplication against other hosts and the receiving site, with no code for either. Once a shard is marked, the gate's old rules do the rest.

Reading a budget of a large snapshot's shards at each commit was not built. It would be a second scrub, and the first already goes round all shards in turn. Damage
beyond parity needs three nodes at once, which in practice means a person or a script, and those write. A small snapshot is read whole: for 16 MB in 1,168
files that took the nodes 65 ms in place of 34.

Whole nights on loopback and five busy cores, three runs each, cost the nodes this much processor time in seconds. The difference is within the noise.

| | Without | With |
|---|---|---|
| `small-hosts` at scale 0.25 | 20.5, 21.7, 18.7 | 21.1, 19.7, 21.0 |
| `mixed` at scale 0.1 | 18.7, 17.8, 19.7 | 18.8, 19.2, 19.6 |

With every shard file of the 66,000 files and the 2 GB file overwritten in part or cut short, the next backup of the tree took 30 s, and rsync found no difference in its restore.

## What went wrong

- I first read back the **base**. One run in three of the test still restored nothing. When a manifest node was among the damage, what lay below it was not read,
  the host sent everything, and the site dropped it as a copy of those unread chunks. The **new** snapshot is what must be read.
- Before I saw that, I blamed a late shard that had escaped the harm. That was wrong, but showed that two shards which are wrong under good checksums were
  never read around, though parity allows it. Pairs are now tried.
- A pack that was wrong before it was checksummed failed every read and was never marked, since no holder could find fault with its shard. A read now marks
  it, but only if something else in the pack opens: a node with the wrong key must not condemn the store.
- A holder reported a failed read on its next tick, so a commit could beat it. The same call now settles those reports.
- Deleting a shard's folder made the next write into it count as a failing disk. The folder is made again.

The commit has since come to [check every copy](bugs/backup-confirmed-on-silent-rot.md), and under larger snapshots.

## What is found before a snapshot is listed

| Damage | Found by |
|---|---|
| A volume is overwritten, cut short, replaced, moved or deleted, whatever its mtime says | Its node watches its folders, and reads each volume that anyone else has touched. |
| The same while the node was down | The node compares each volume's size and ctime with its own record when it starts. |
| A disk has gone, or another has taken its place | The node looks at each disk's label. |
| A read has failed, or met a bad page or sector | The reader and the holder both report it. |
| Rot with no write, under a host's snapshot of up to 32 MiB and 4,096 files | The commit reads and authenticates all of the snapshot's stored chunks. |

Before a site lists anything, each of its nodes confirms that it has no volume left in doubt. That is one small call to each
node, whatever the size of the snapshot or the store.

## What is not

- **Silent rot under a larger snapshot** is left to parity and the scrub. It loses data only if the same
  page rots on three nodes within one pass.
- An ordinary read may be served from memory or flash, and then says nothing of the disk. The scrub always reads the disk.
- Bytes that were wrong before they were checksummed pass the scrub. A read or `check --read-data` finds them.
- A write through a memory map is seen when the file is closed. One through a hard link in another folder, or from another
  machine, is seen within an hour. It is missed if it falls within one of the node's own writes to that volume.
- A node reads doubted volumes for at most a minute, during which commits wait if two nodes are doing so. It then logs a warning
  and leaves the rest to the scrub. Expect that after copying a node's folders, or after `chown -R` on them.
- A stream can't be read twice. It gets no base while the site knows of damage, so it sends everything. If damage is found
  while it runs, it exits 1 and saves nothing.

A node needs one inotify instance. Without it, and on systems other than Linux, it looks at every volume for each commit.
