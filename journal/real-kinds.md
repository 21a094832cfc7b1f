# Real data, kind by kind

## The problem

Nine tenths of [the lab's mixed fleet](first-slow-night.md#on-32-cores) are noise, so it can't show what a method gains, and its rows and documents are made up.
`test/two-nights/make-kinds` makes two nights with real programs from real content: 150 commits of this repository, Debian's security updates of nine packages, Debian's list of packages as rows, and documents that LibreOffice writes.

## Figures

`test/two-nights` gave each kind its own two sites on a link of 20 Mbit/s, which had just had a queue. Each figure is one run and each range three, on three cores of a machine whose load was 150 to 360. **Runs of one program differ by a tenth, and for the logs by more,** probably by which bodies get the strong coder. Every restore was equal.
"Before" is 4ebd78ff, which had seen none of this data. "After" has [the new rule for short matches](delta-search.md#short-matches), **which was tuned on it.**
The yardstick is the plain content as `zstd -12 --long --patch-from`, without a link's headers. Release 0.5 may not have used its strong coder in such short transfers, as it would in a long night.

| MB on the link | Release 0.5 | Before | After | Yardstick |
|---|---|---|---|---|
| A source tree | 1.03 | 0.44 | 0.41 | 0.31 |
| As tar.gz under a new name; as zip | 0.58; 0.72 | 0.52; 0.54 | 0.49; 0.54 | The same |
| Its repository after `git gc` | 2.19 | 2.18 | 2.17 | 1.88, not opened |
| A new log, and the old one as gzip | 0.37 | 0.35 and 0.22 | 0.35 twice | 0.28 |
| A PostgreSQL dump | 0.83 | 0.66 | 0.59 | 0.35 |
| As `-Fc`; `-Fd`; zstd, all with dated names | 0.86; 0.82; 8.55 | 0.72; 0.66; 0.56 | 0.67; 0.63; 0.44 | The same |
| Its data files | 1.72 | 1.39 | 1.14 | 1.13 |
| As tar.gz; as `zstd --single-thread`, with 92 MiB of content | 3.97; 14.8 | 1.25; 3.01 | 0.98; **2.66** | The same |
| Those files and their log | 8.00 | 3.94 | 3.27 | 3.01 |
| SQLite with a text index; vacuumed; dumped | 0.71; 0.85; 0.67 | 0.58; 0.67; 0.53 | 0.58; 0.65; 0.52 | 0.39; 0.39; 0.41 |
| docx; odt | 0.16; 0.25 | 0.13; 0.19 | 0.12; 0.18 | 0.09; 0.18 |
| xlsx; ods | 0.50; 0.06 | 0.44; 0.06 | 0.40; 0.05 | 0.37; 0.03 |
| PDF | 1.78 | 1.08 | 0.42 | Not computed |
| The updated packages, unpacked | 14.8 | 11.6 to 13.2 | 11.5 to 12.0 | 17.3, with jars not opened |
| As a gzip layer | 24.0 | 12.0 | 10.2 | The same |
| On a raw ext4 disk | 22.6 | 21.1 | **17.2** | The same |
| That disk as compressed qcow2; as VMDK | 66.6; 65.9 | 14.2; not run | 12.6; 14.5 | The same |
| As .deb files | 42.8 | **42.8** | Not run | The same |
| Seven other packages, unpacked, **not tuned on** | 4.62 | 3.92 | 3.59 | Not computed |

Together, the source tree and its repository, the logs, the plain dump, the data files with their log, SQLite's three, the documents, the unpacked updates and the raw disk send 54.7 MB with release 0.5, 45.6 before and 38.7 after, by the medians: 0.83 and 0.71 of it.
Updates of programs are three quarters of that, so another mix gives another ratio.

## What stops the rest

| Row | The limit |
|---|---|
| The lab's mixed fleet, at 0.99 of release 0.5's bytes | Its noise. If all else cost nothing, it would still send 0.9 |
| A raw disk takes 5 MB more than its files | 7.3 MB of the changed files are jars. A file system's blocks are not searched for streams |
| Debian packages | xz. Making it again was computed to take 290 of a site's 420 core-hours, if it were a tenth of the bytes |
| zstd from one thread | Only [its first 80 MiB](opening.md#zstd) can be made again. Here the last 12 MiB took 1.74 MB, which is all of the excess |
| A database's log | See below |
| The first slow night of plain databases | They are asked for in its first second, at the old rate, and [a request can't be taken back](first-slow-night.md#taking-requests-back) |

**The lab's database log** took 9.7 and 11.5 MB before, and 11.1 and 11.8 after, with `packings --steady --only wal --seed 8124`. The aim is 9.
A body has room for 490 bases, and a log's pages are scattered over more. In one run 33 of 119 searches met that limit, in segments with up to 7 MB of new bytes.
Cutting every segment of edits at 4 MiB left 4 of 156, and the log took 9.6 MB in one run. That is within the spread of the others. It also makes at least twice the segments of any database, whose cost in short nights was not timed.
So it was taken back. Its commit is "Cut a segment of edits at four mebibytes".

**VMDK and the war** were [1.35 to 1.5 and 1.4 times](opening.md#fresh-data) their plain content at seed 2. At seed 8124 and scale 0.6, VMDK took 1.0 times before and after, and the war 0.21 MB before and 0.19 after, beside 0.15. Seed 2 was not run again.

**zstd's options,** on 20 MiB of the dump with `BenchmarkPairs`: the default took 0.11 MB of 4.5, `--rsyncable` 2.3, and `--long` and `--fast` all of it.
