# A restore fetches a chunk once

## The problem

`restore-hosts` fetched six copies for six equal hosts. A file with one byte inserted, restored onto itself, was fetched whole, since a chunk was looked for only at its own offset.
Across the WAN both cost hours. The figures are from [`test/restore-wan`](../docs/dev/lab.md#restores).

## What hosts share

| Option | Why not |
|---|---|
| A cache in memory | Hosts run four at a time, so the fifth needs what came an hour ago |
| A cache of chunks on disk | It doubles the writes, and needs room for all that may be shared |
| **Remember where each chunk was written, and read it there** | Chosen. It costs 24 bytes and a path |

Whatever is read there is hashed, so the table may be wrong or forget. That decided its form. The project's scratch table is exact, but takes 48 MiB and ends the process when its folder is full,
and a restore must not fail for the sake of a saving. So it is a plain hash table whose first 8 MiB are in memory, with further levels in a temporary file. Its writes are random, and at 5 TB it has about 5 GB,
so it relies on the page cache. It was not run at that size.

Equal hosts that start together want each chunk at the same moment, before any file has it. So a worker claims its chunks first, and others take them from its memory. It fetches all its own before it waits for
another's, so no two wait for each other. If the other's site fails, it asks its own. A claim lasts until the batch's files have their names, since small files have none before.

A file is opened through no symlink, under its temporary name and then under its own, and only if it is a plain file. Windows can't rename a file that is open, so there only claims are shared.
Each host's manifest still comes from a site, which authorizes and audits the read.

A single restore uses the table only across the WAN. At its own site, fetching is about as quick as reading the target.

## What has shifted

Searching near the expected offset needs no table, but misses a large insertion, and the pieces of a file are compared at once, so none knows the shift so far. Instead the old file is cut as a backup would cut it,
into the same kind of table. The workers that wait for that do it, in sections of 16 MiB. A section starts at an arbitrary byte, and its cuts fall in with the backup's after a few chunks, so the one before goes on for 1 MiB.

It costs a further read of the old file, so it is left out where it is unlikely to pay: if the size is right and under a 64th differs, as in a disk that was edited in place; if a large file has only grown; and if the old file
is over 16 times the new one. Chunks that are found are written to the temporary file like fetched ones, so the old file stays whole until the rename.

Files that were renamed or moved in the target are not found. That would need a read of all that the snapshot lacks, before `--delete` removes it.

## Results

Single runs with the host's own site dead, at a load of up to 480. The gain in time includes that of [reading from all sites](restore-from-all-sites.md).

| Over the WAN | Before | After |
|---|---|---|
| Six equal hosts of 60 MB | 375 MB in 22.3 s | 68 MB in 6.6 s |
| 400 MB onto itself, with one byte inserted | 416 MB in 22.4 s | 1.1 MB in 5.5 s, with the manifest and the handshakes |

What the table and the further read cost at the host's own site was not measured.
