# One detector, after the commit

## The problem

At `c806e23a` six heuristics in 21 files (2,795 lines) looked for ransomware inside each commit. Each missed attack had added a clause, and the clauses bred bugs:
log rotation with xz was flagged, `--keep-last 3` kept half of the snapshots of a host that draws graphs, and nine encrypted files went unnoticed. They read file data on ordinary nights,
and their state was hashed into the snapshot's ID. [No rule can tell a slow attack from a rotation](bugs/attack-looks-like-rotation.md), so more clauses could not end this.
The retention floor now answers slow attacks. The detector looks only for sudden losses.

## The rule

A snapshot is compared with the one before it, and with any that the verdict on that one keeps. Bytes and files are each weighed against the job's own history.

- Under half the size is *shrunken*. Four fifths lost within three backups is *rewritten*.
- A smaller loss keeps the earlier snapshot without a flag: for three backups, or for up to 100 unless files were merely deleted.
- A loss does not count if the job has lost as much in as many backups before, unless legible content gave way to noise or holes.

An ordinary host has one comparison, which is a diff in each direction. So has a flagged one on a quiet night, since what was said of a kept snapshot then still holds.
The verdict names the snapshots to keep, so retention needs no "unproven" or "rewritten again". It kept at most four for flaws and four for smaller losses, which [were too few](bugs/fifth-flag-drops-a-good-snapshot.md).

The package has about 1,310 lines: 780 measure and decide, 240 find what to compare with (branches, imports, changed wildcards), 240 run it, and 50 read old records.
The aim was a few hundred. The rest went into keeping each sudden case that the old design had.

## Both designs on the same histories

The histories are those of the old tests, and some new ones. Their kinds are model-labelled. "Kept" means that the record or verdict of the last backup still protects the last good snapshot, without the floor.

| Histories | Number | Old design | Detector |
|---|---|---|---|
| Sudden losses in the old tests: in place or renamed, photos, copies, sparse images, holes, in two steps, twice, on a flagged host | 25 | 25 kept | 25 kept |
| A job of nine small files, or of one | 2 | 0 kept | 2 kept |
| Other new sudden attacks: just begun, named like archives, headers kept, beside a crowd or a large file, on rotating photos | 6 | 6 kept | 6 kept |
| Slow attacks, which take a few files each night | 50 | 50 kept | 10 kept |
| Ordinary hosts in the old tests: dumps, logs, uploads, exports | 48 | None flagged. One ends with an extra snapshot kept | The same, for another one |
| Logs that are packed with xz | 1 | Flagged | Not flagged |
| Graphs that are drawn anew for 50 days, under `--keep-last 3` | 1 | About 25 snapshots stay | 3 stay |

The fourth row is the price. For those 40 histories only the floor remains, so the good snapshot is older than the last. The ten are luck: none has a clause of its own.
One of the 48 has its disk unmounted for two nights, and both designs rightly call those nights shrunken. Both also flag a weekly dump that is backed up nightly, until an operator accepts the change,
and both call a log folder shrunken on the night that compression halves it.

Thirteen scripts of sudden losses on real processes also keep the last good snapshot with the floor off.

## What it reads

Chunks that were asked of the store for a host with 20,000 small files in 1,000 folders, whether or not they were cached:

| The night | Old: manifest nodes | Old: file data | Detector: manifest nodes | Detector: file data |
|---|---|---|---|---|
| Unchanged | 0 | 0 | 0 | 0 |
| One file edited | 814 | 4 | 34 | 0 |
| 1% edited | 2,856 | 462 | 978 | 0 |
| 9% edited | 9,288 | 2,176 | 5,160 | 128 |
| All encrypted | 26,832 | 2,432 | 5,160 | 192 |
| The night after that | 26,832 | 2,432 | 0 | 0 |

The plan was to read no file data, and to note how well a chunk compresses when it is stored. We did not build that. Small chunks are compressed together and edited ones are stored as patches,
so a stored size says little of one chunk, and differs between sites. Nor would it tell an edited small file from a replaced one, or a gzip dump from its encrypted form.
So the detector reads a sample of 32 chunks for each side and unit, with their counterparts, and only if a sixteenth of the job has gone.

In the catalog it reads back to the job's previous snapshot. A job's first snapshot, and an import, read the dataset's records.

## What it costs

`meshvault-lab night --seed 43 --scale 0.25`, for `3e0c90d1` and its parent in turn, three times each, on eight cores of a machine whose load was 65 to 160. So the times are rough.
The time of a backup includes its wait for the verdict.

| | Before | After |
|---|---|---|
| `mixed-gzip`: the median backup, s | 3.03, 2.91, 4.98 | 2.66, 2.42, 6.05 |
| The last backup, s | 5.44, 5.25, 9.56 | 3.73, 3.52, 8.85 |
| The nodes' CPU, s | 31.5, 31.1, 36.7 | 23.3, 21.8, 30.6 |
| `unchanged`: WAN bytes for a snapshot and site | 2,014, 1,973, 1,915 | 2,222, 2,030, 2,015 |
| The same, spread over 10 s so that nothing is batched | 3,856, 3,910, 3,897 | 4,518, 4,483, 4,441 |

The bytes include the links' idle traffic, and a busy machine batches less: a quiet one had given 991 before. A verdict adds 60 to 340 bytes in a burst, and about 600 alone.
Part of the CPU that was saved may be that of the lab's own polling, which those runs slowed down: see the last item below.

## Who judges

A node of the origin, chosen by the dataset's name, judges at once. Another site steps in after 30 s, any node after 60 s, and a node that is asked after 2 s.
Two verdicts merge to the union of their flaws and kept snapshots. Letting the last one win made sites disagree in 19 of 24 seeds of the catalog's simulation. The simulation of whole nodes did not notice that in 139 seeds, so its sites seldom or never differ.
Each site repeats a verdict when its snapshot is undeleted, since a site that joins later may hear of the snapshot only from that record.
What cannot be read is kept, and the job's next verdict compares with it.

## An independent test

The old tests were too few to show that nobody is worse off. A model that wrote none of the code ran 204 sudden attacks on real processes, under `--keep-last 1` with the floor off:
up to 14 ways to ruin files, on 18 kinds of job. It also ran 64 ordinary hosts for 18 nights, most of them with `logrotate` and uneven days. The kinds are model-labelled.

| | c806e23a | The first detector | Mended |
|---|---|---|---|
| Attacks after which the last good snapshot stays | 145 | 98 | 166 |
| Those after which only c806e23a keeps it | | 55 | 3 |
| Ordinary hosts that end flagged as rewritten | 17 | 12 | 5 |

| What got through | Why | Mended |
|---|---|---|
| Files renamed and only partly encrypted | Half of a chunk made it an edit | Under another extension, all of it must be there |
| Noise in `NAME.gz` | An archive was trusted for its name and first bytes | It must unpack to the file's beginning |
| Noise in `NAME.xz` | The same | Only text can have gone there. If nearly all has, the snapshot before stays for 100 backups, without a flag |
| Anything legible, after a young job had doubled | Growth counted as a loss of half | It counts as 39% at most |
| Dumps or small jobs put into zip files, armoured, or zeroed | Any format or text was legible | Text that turns into archives, and lost files that gain an extension, seem encrypted. Zeros are holes |

Comparing an archive's size with its file's fails, since a log grows between its last backup and its rotation.
The lower limit on growth seems to have cost one of the five false flags. Allowing legible content no discount instead flagged a log folder after a quiet day.

The three that were left were not flagged by c806e23a either: an image that loses its first 150 kB of 2 MB, one that is cut to 55%, and five small documents, partly encrypted, beside a nightly dump.
Neither design notices files that keep their names and three quarters of their bytes.

The old tests' sudden attacks are flagged on the same night or sooner, and now must also name the last good snapshot. Their ordinary hosts are still never flagged, but many may keep one more snapshot on their second night, and `logs-begin` for longer.

## Closing what that test left

The same attacks and hosts ran again on real processes. The last two rows are seeded histories in memory, in which one day or week is up to 20 times as busy as another.

| | c806e23a | Mended | Now |
|---|---|---|---|
| Of 204 attacks, those after which the last good snapshot stays | 145 | 166 | 169 |
| Those after which only c806e23a keeps it | | 3 | 0 |
| Of 64 ordinary hosts, those that end flagged as rewritten | 17 | 5 | 0 |
| Of 660 log folders that rotate daily, those ever flagged as rewritten | Not run | 144 | 0 |
| Of 180 that rotate weekly | Not run | 18 | 17 |

- **Rotation is measured in files.** It keeps a number of files, so the bytes that go show only how busy a day was. If the usual share of the files gives way to legible content, the snapshot before is kept without a flag.
  For that, a job of a few files now counts them too, and a night of far fewer bytes still counts in the history of files. The price: a large file that is replaced by legible content, beside files that rotate, is kept for 100 backups and not flagged.
- **Archives are opened.** 4 KiB are unpacked from the first chunk, in all five formats, with windows and blocks of 8 MiB at most. That flags noise in real xz files.
  The xz library allocates the dictionary that a header asks for, so its LZMA2 reader is used directly. From 48 KiB of the real tools' output, gzip and xz always unpacked. Large zstd, bzip2 and lz4 files did not, since their first block is longer, nor did `zstd --long`.
- **A job of a few files** keeps the snapshot before if one of them seems encrypted, whatever its size. That covers the image that lost its first 150 kB, and the five documents. It costs a read of the first chunks that have changed.
- **Only a deletion of files is soon let go.** Any other unusual loss of a fifth keeps the snapshot for 100 backups. That covers the image that was cut short.

What is left:

- Two attacks on a nightly dump, which ruin its first 150 kB, were flagged by c806e23a a night late. Their last good snapshot stays, without a flag.
- Two of the 64 hosts, with `rotate 1` and compression, end flagged as shrunken. They never regain half the size of their first backup.

## Weekly rotation

A job's first weekly rotation has no history to explain it. If it deleted a busy week, the job was flagged, at once or when it stopped being shrunken, and stayed so.
Now a rotation is known by what it does, and needs no precedent: legible content comes, no file is overwritten by one as large, and nearly all files do not go at once.
Of 60 seeded folders whose weeks differ up to 33 times, 7 were flagged before, and none is now.

| Weighed, and not built | Why not |
|---|---|
| Let later rotations end the flag | An attack that repeats would end it too |
| Ask that half as much has come as has gone | One very busy day after the rotation brings that much |
| Count only files where content is legible | A large file that is armoured in place, beside small ones, would lose its flag |

The price: large files that are under four fifths of all files, and give way to legible content under unrelated names, at a smaller size or over several backups, are no longer flagged.
Nor is a shrunken job that slowly fills up with other legible content. The snapshot before stays for 100 backups.

### The snapshot before did not always stay

A review by a model that wrote none of the code found the last sentence false. A flag lasts until the content is back, but a snapshot without one was weighed anew each night.
After a few nights the job's ordinary churn explained the loss. And where fewer and smaller files had come, it passed for a deletion, which is kept for two backups.

So a rotation now spares only the flag. The verdict notes that it has excused a rewrite, and counts down the backups for which the snapshot stays. Such snapshots had four places of their own, which [were too few](bugs/fifth-grave-loss-drops-a-good-snapshot.md).
The count starts with the excuse and not with the loss, since a job may have been shrunken for over 100 backups by then.

We drew 600 sudden attacks on large files in memory: over one to three backups, leaving text, zip files, noise or nothing, under the same or other names, beside exports, rotation and growth.

| | Before the rule for rotation | With it | Now |
|---|---|---|---|
| The last good snapshot is let go within 14 backups | 53 | 99 | 16 |
| Of those, kept before that rule | | 46 | 0 |

The price: 14 of the 60 seeded folders that rotate weekly end with one or two such snapshots, and 5 of 48 that rotate daily with one.

All 16 are jobs that renew and grow by about a quarter each night. They are flagged as shrunken, and then fill up with other content at a pace that their history explains.

### A job's pace explains any loss in time

Those 16 had one cause: the longer ago a loss was, the more of it the job's history explains. So the countdown now follows every *grave* loss, and only the return of half the content ends it early.
A loss is grave if it made the job shrunken, passed for a rotation, or suddenly gave half of the job to noise or archives.

`sweep_test.go` draws attacks on lasting files beside a folder that rotates or grows. We ran 600 seeds, and the test runs 67. The logs are the seeded folders of `rotation_test.go`.

| What starts the countdown | Last good snapshot let go within 14 backups, of 600 | Extra snapshots at the end: 60 weekly logs | 48 daily logs |
|---|---|---|---|
| Only a rotation, as before | 68 | 55 | 7 |
| Also the end of a shrunken flag | 22 | 79 | 17 |
| Also any sudden, unusual loss of half | 4 | 120 | 17 |
| In its place, only such a loss to noise or archives (chosen) | 13 | 79 | 17 |

The 22 were never flagged. We ran them on c806e23a, with real processes and `--keep-last 1`. It kept four, and the chosen rule keeps those too. c806e23a also loses all 13 that are left.
No log folder ends with over three extra snapshots, as before, and their flags are as many. The price: a nightly dump that fails once keeps the dump before for 100 backups, and up to four such.

Two tries raised false flags. Treating a refilled job as not restored compared the next dumps with the failed night's error messages, which then seemed encrypted.
Treating it as wholly restored set its count of backups back, so the old loss seemed sudden on the next night. Now its history is set back, and its count is not.

## Archives are read as far as it takes

An archive whose first chunk did not unpack was unknown, so noise behind an xz signature kept a snapshot and raised no flag.
We weighed calling it unknown only if the decoder runs out of input. But a long first block of zstd, bzip2 or lz4 would still hide noise, and the real tools write such blocks.

Now the decoder is fed chunk after chunk until it has given 4 KiB, and no format is a special case: an archive holds what it unpacks to.
That reads one block, which is at most 128 KiB for zstd, about 900 kB for bzip2 and 4 MiB for lz4, of each new archive that is named after a sampled file.
A zstd frame gets a header with a window of 1 MiB, so `--long` files open too.

## Wrong guesses

- One history for the larger of the two shares. A nightly dump then made any loss of files usual, and a queue any loss of bytes.
- Flagging text that gives way to noise over any number of backups. That flagged a folder where reports rotate and photos pile up.
- Counting noise that has come, without asking whether legible content came too. That flagged gzip dumps beside a growing pile of encrypted mail.
- Ending a flag as soon as the loss was under four fifths. A restore of a third cleared it.
- Dropping all later kept snapshots once a disk was back. The other disk may have been encrypted meanwhile.
- Having a list of all hosts wait for every verdict. In a busy night the lab then saw the median snapshot hardly sooner than the last. That list now waits half a second.
