# Dumps in LZ4 and zstd

## The problem

A PostgreSQL 15 dump of 46 MB with 3% of its rows changed needs 537 kB by `zstd -9 --patch-from`. Compression hides nearly all of that likeness:

| Program | File, MB | A delta of the compressed bytes, MB | The same bytes from a later version |
|---|---|---|---|
| `lz4` 1.9.4 | 24.8 | 13.7 | Yes, 1.10.0 |
| `lz4 -B4 -BD`, with small linked blocks | 24.8 | 13.8 | Not tried |
| `lz4 -9` | 20.3 | 16.8 | Yes |
| `zstd` 1.5.4 | 14.6 | 14.6 | No, 1.5.7 |
| `zstd -1`; `--rsyncable` | 13.7; 14.6 | 13.6; 14.6 | Not tried |

## LZ4 is opened

Its default level is one greedy search, with no entropy coder, and its blocks of 4 MiB are independent. A hundred lines of Go make all eleven blocks of that dump again in 0.11 s.
So no [recipe](deflate.md) of tokens is needed. A block is opened if compressing its content gives the same bytes, and otherwise stays as it is.

`BenchmarkPairs` sends the dump as 528 kB in pieces of 64 chunks. In pieces of 16, as sites cut them, it takes 2.7 MB and 4.7 s of processor time, where gzip takes 0.57 MB and 6.5 s.
A block spans about three segments of a mebibyte, and each carries the whole block's delta. So a block that is mostly new is not opened. Cutting segments at blocks would mend that, but the receiver cuts them from the manifest alone.

Linked blocks are not opened, since the search's table goes on from the file's beginning. Nor are the high levels, blocks of 64 KiB, or the output of other encoders. A file's first kilobyte tells these apart, so `backup` still warns of them.

## zstd is not

Two versions of the program, and one with and without threads, wrote three different files. Making them again needs a model of each version's search, block splitting and choice of tables.
A piece would also need 2 MiB of the content before it, where deflate needs 32 KiB. The gain would be that of gzip, and I did not build it. [A later entry](opening.md) opens it with the real encoder.
