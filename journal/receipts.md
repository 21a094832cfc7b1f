# A commit's receipts, in bounded memory

A commit may refer only to chunks that its base holds or that the host has receipts for. The node kept a fingerprint of eight bytes
for each, which is 1 GB at the limit of 134 million chunks, and nothing bounded how many such commits ran at once.

| Option | Verdict |
|---|---|
| A Bloom filter | A false yes lets a host claim another's chunk. At a safe rate it saves under half. |
| Shorter fingerprints in buckets | Half, and still in proportion to the backup |
| Several passes, each with a share of the names | The check must answer for a manifest node before it may open it, so it can't be split by name |
| A temporary Pebble | [30 µs a lookup](collection.md#where-the-marks-live) would be over an hour at the limit |
| Sorted runs in a file, merged into pages | Chosen, past a million names |

Only the old way and the chosen one were measured (`BenchmarkPrintSet` in `internal/front`, 20 million names, on five busy cores, the file in the page cache):

| | To add and look up a name | Heap at the end |
|---|---|---|
| In memory | 1.0 µs | 194 MB |
| In a file | 2.1 µs | 11 MB |

The search of the base for a chunk that has moved remembers every name that it passes, and so does the check of a host's reads. It now moves
each half million names of file data to such a file. Each file adds a read of 2 KiB to the search for a name that is not in memory, which was not timed. Walking the
whole tree into one file would be simpler, but would halt a large restore for minutes. Still in proportion: the names of manifest nodes.
