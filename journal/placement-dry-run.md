# What a change of placement would move

**Problem** `placement set --dry-run` must be within a fifth of what then moves.

## From the catalog alone

The catalog has what each backup added to its own site. The first design summed that, and counted a job's oldest snapshot in full, at the compression of the job's first backup or else of the site. It is in "Add the placement commands, fences, and the move of a bucket's keepers" (54c97fd4).

It is wrong where hosts share data, since that was charged only to the first host that stored it.

## With a sample

Each job's oldest snapshot at a site is now weighed from its manifest, and later ones still by what they added. Sampling all snapshots was rejected without being built: it reads every manifest, and would count a patched chunk at its full size.

The sites choose chunks by their names, with a chance in proportion to size, so their samples can be joined, and only hashes cross a fence. About 4,096 chunks of what moves are read, for their compressed size.

Bytes fetched, as estimated over real, in `TestADryRunIsWithinAFifthOfWhatThenMoves`:

| Four hosts | Catalog alone | With a sample |
|---|---|---|
| With their own data | 1.00 | 1.00 |
| Whose first backups were freed | 1.00 | 1.00 |
| That share five files of eight, and all move | 1.00 | 1.00 |
| That share, and two move | 0.67 | 1.00 |
| The same, with the first backups freed | 0.81 | 1.00 |

On data that it was not written for (parts of Go's sources and tools, C headers and Debian's documentation, on four hosts with overlapping folders), four moves of 20 to 61 MB gave 1.00 to 1.04 for the fetch and 0.90 to 1.11 for the drop. The dry run took 0.4 to 2.1 s on a loaded machine.

The sites get 30 s to read the manifests. Past that the catalog's figures are given with a warning, and that is what an estate of thousands of hosts should expect. It has not been run at that size.

## The night

`nightly_bytes` is what the last night's backups offered. `night_s` is the worst of the cuts around a site's suppliers and around each origin, at the speeds that the links have shown.

With four sites, 20 Mbit/s links, two copies and 30 MiB a site, the bytes were right to 0.01%. The bound was 13.3 s, and the night took 19.0 s on a loaded machine. Without rules the same night has the same bound, and took 18.0 s. So `night_s` compares rules, and is no forecast.
