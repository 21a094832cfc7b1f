# Backing up a disk from its list of changed blocks

## The problem

A disk was a large file. For 13 MiB of changed blocks, a backup read 1.4 GB and sent 244 MiB to its site.

## What to read

| Option | Read for one dirty 64 KiB, computed | |
|---|---|---|
| Fixed chunks for disks | 64 KiB | They share nothing with the same disk saved as a file. |
| Cut exactly as a full read would | About 640 KiB | A cut depends on the next 288 KiB. |
| Widen to the old chunks, and cut only between their outer ends | About 130 KiB | The first design. |
| The same, with a margin that fits three times the dirty bytes | Up to 180 KiB | Chosen. |

A cut is the strongest mark within 48 KiB, so a write can displace a cut that the backup leaves in place. After four nights that looked harmless: a full read found 4.6% of its bytes in new chunks.
After 60 nights on real processes it found 35%. A model of a 32 MiB disk, with 1.5% written on each of 60 nights and a bitmap of 64 KiB, compared margins around the dirty ranges:

| Margin | New to a full read: dense; thin; 16 growing logs | Read of the dense disk over its dirty bytes, without the sample |
|---|---|---|
| None | 30%; 43%; 58% | 1.67 |
| 16 KiB | 18%; 18%; 21% | 1.98 |
| 32 KiB | 3%; 8%; 17% | 2.28 |
| 48 KiB | 1%; 5%; 14% | 2.56 |
| 128 KiB | 0%; 0%; 0% | 3.88 |
| Up to 48 KiB, as the budget allows | 4%; 8%; 16% | 2.29 |

A fixed 32 KiB would read over three times an isolated block, so the margin follows an estimate of the whole read. A disk with only isolated changes gets about 16 KiB.
On real processes the 35% became 4.5%. That costs half as much reading again and a fifth more bytes in changed chunks, and nothing in bytes sent.
The disks did not splinter with any margin: they had at most 2% more extents than a full read, or 14% without a margin for logs that grow by 4 KiB blocks.

In `test/images`, four nights read 2.2 to 2.3 times the dirty bytes, the sample included, and sent 0.43 to 0.94 of the bytes written, of which some were zeros or text.

## What to send

The bitmap alone would give a patch with no round trip, but a 4 KiB write would then cost 64 KiB. So disks use the signatures that distant hosts have.
The site used to prove that a host owns those chunks by searching its whole manifest. Now the host says where they are. The site stores the result as a patch, as it does any edit from a LAN.

## Which snapshot a bitmap belongs to

A bitmap starts before its snapshot has an ID. A file on the host could link the two, but would not follow an image that is moved or put back. So once a snapshot is confirmed, its bitmap is copied to a name that ends with the ID.

On a thin disk nearly all random offsets fall in holes. So in the sample, a place in a hole also stands for the next chunk.

## Can a bitmap be proved right?

No. Let another program change one sector of an image's data, and then let the guest run. The tables, the bitmap and the file's times are those of a night without that write, and qcow2 has no checksums. So a backup that skips any block can be wrong.

| Option | |
|---|---|
| Read every disk whole | It is always right, and `--force` does it. For 2 GiB in memory with 64 KiB changed, it read 2,147 MB in 9.7 and 10.0 s, where the bitmap read 0.6 and 0.8 MB in 1.2 and 1.5 s. As the default it would end the promise to read only what was written. |
| Distrust an image whose time has changed while its bitmap is empty | One write of the guest's defeats it. Not built. |
| Read another thirtieth of the disk each night | A miss would last a month at most, but those snapshots would still be wrong. [Built later](bitmaps-for-one-run.md), with bitmaps that last for one run of QEMU. |

## Doing the guest no harm

- **A full scratch disk.** QEMU 7.2's backup job fails the guest's write if it can't copy the old bytes. Its filter can fail the view instead, but is inserted device by device, outside a transaction, and was not tried.
  Reserving room for the whole disk is too dear. So the overlay lies on a quorum of its file and a null node, and the backup fails on the quorum's event. With a threshold of two, the test's guest loses a write.
- **A crash of QEMU.** Every test passed, and then the first real guest was aborted by its backup. It had an I/O thread, and Debian's QEMU 7.2.22 fails an assertion when a client leaves such an export.
  Removing the export first would not cover a backup that is killed. So QEMU gets a copy of the client's socket. A Linux guest with the real agent then ran through 60 backups that were given SIGKILL after 10 to 410 ms.
  Its ext4 needed no recovery in five snapshots with the freeze, and did in the one without.
- **A wrong guess.** Going back to an internal snapshot marks nothing, so images with such snapshots at first got no bitmap. But QEMU refuses to go back while a bitmap exists. That rule is gone, and a test pins the refusal.
- **Holes are asked for twice.** The race behind that was reasoned out and is tested with a mock. It was never seen in QEMU.

## libvirt

| Option | |
|---|---|
| Send the monitor's commands through `virsh qemu-monitor-command` | It would share all the code. But it hears no events, so it would miss a full scratch disk, and libvirt would not know of the job. Not built. |
| libvirt's own backup in pull mode, through `virsh` | Chosen. A night of one disk runs `virsh` about 20 times, and took 1.0 s on busy cores. |

A backup can start one checkpoint, which gives all disks a bitmap of the same name. Each disk gets a checkpoint of its own just before instead, so a bitmap stays tied to its disk, and one rule names all bitmaps.

Two faults showed only with the real libvirtd:

- **The crash with I/O threads came back.** The test's domain died in its first backup. `virsh` can pass QEMU a copy of the socket too, which ended that. libvirt then calls the domain tainted.
- **A full scratch disk paused the guest for good,** since libvirt builds the overlay and has no quorum. The thaw hung too. The backup now looks each second, ends its job and resumes the guest.

Debian's Linux 6.1 with the real agent, writing to ext4 three times a second, went through twelve backups that were given SIGKILL after 0.2 to 1 s, a restart of libvirtd, an external snapshot and its commit, a crash and a full scratch disk.
No snapshot of the running guest needed recovery. The test plays the agent and the pause with a script. An external snapshot costs two full reads, probably since deleting the old checkpoint changes the backing file.

A model that wrote none of the code then found three more with the real libvirtd:

- **A guest stayed frozen if libvirtd was down at the thaw.** The guard tried once, in the same outage. It now tries until the backup's folder is gone, for up to a day.
- **Another program's job kept the guest frozen for 30 s,** while libvirt waited for that job to end. The backup now refuses a busy domain before it freezes anything. A job that begins between those two steps still costs that wait.
- **A stopped domain could run and stop again while its raw disk was read,** and the backup succeeded. It now also compares the file's modification time. A device need not keep one, so a stopped domain with a device is refused, and must be started paused. The kernel's count of writes was not tried: it can be turned off, and misses what is still in the page cache.

Every byte was right after restarts of libvirtd and of the domain, a managed save, a change of site, and disks that were added, grown, swapped, committed or stripped of their overlay.
A disk that shrinks and regrows to its old size between two backups has a zeroed tail that no bitmap marks. The sample caught that in the one run, but need not, so the manual asks for `--force`.

## The night

Measured at "Describe backups of virtual machines, and compress a LAN's patches quickly", on 32 cores: `meshvault-lab night --seed 77 --earlier 1 --nights 2`, three alternating runs. The peers ran one night, once.

| | Until the last snapshot is everywhere, s | Last commit, s | Nodes' CPU, s | Hosts' CPU, s |
|---|---|---|---|---|
| `machines`, by bitmaps | 1.35, 1.27, 1.05, 1.03, 1.09, 1.21 | 0.62 to 0.85 | 10.8 to 13.3 | 3.0 to 3.6 |
| `images`, read in full, one commit earlier | 1.28, 1.46, 1.08, 1.35, 1.30, 1.22 | 0.71 to 1.02 | 9.2 to 11.6 | 3.0 to 3.4 |
| borg; restic | 7.86; 17.5 | | | |

That is 6.8 times borg at the median, and the aim was 18. The gain over a full read is within the noise. These disks hold only 2 GB and lie in the page cache, so reading was never the limit, and signatures cost the nodes more.
18 times would be 0.44 s, where the links' bound and the longest one-way delay add up to 0.31 s.

The profile is flat. On the hosts, making and compressing patches took 8% of all CPU, so a LAN now gets the quick compressor. That change was not timed by itself.

### Where the time goes

A trace of each host alone, at `--scale 0.8` on eight shared cores, showed the largest commit after 0.73 s. QEMU's programs took 0.05 s, and the plan and the sample 0.01 s.
One batch of 14 MiB took 0.46 s: 0.09 to sign, 0.13 to patch and 0.25 to apply and store. Other sites listed the snapshot 0.5 s after its commit.
But the whole night takes about 15 s of CPU, which is 0.47 s on 32 cores, so no overlap can reach 18 times borg. No step of the nodes has more than an eighth of theirs.

| Change | Gain by itself, on the shared cores |
|---|---|
| Patch and apply in parallel, hash eight bytes in a step, and compress blocks without patches once and not three times | In one trace, that batch took 0.23 s, the hosts' CPU fell from 2.6 to 2.2 s, and the largest commit came after 0.58 s. |
| Batches of 2 MiB, in "Send a small disk backup's patches in small batches" | None that showed on saturated cores. Over six nights at `--scale 0.6` the nodes' median CPU rose from 8.9 to 10.4 s, and WAN bytes by 2%. Not kept. |

**QEMU's programs are not the gap.** A stopped disk's night starts six, and a `qemu-img bitmap` takes 10 ms. Three come before the first read, and three after the commit, while the sites copy.
At `--scale 0.6` the nodes used 7.5 s of CPU and the hosts 2.1 s, of which those programs are about 0.5 s. Compressing is 35% of the backup's own. Two of the six could go only by leaving a moment in which no new bitmap records, so they stay.

## A large dense disk

After 2,000 scattered writes of 4 KiB, and without margins, a disk of 1 GiB cost the host 0.8 to 0.9 s of CPU and one of 32 GiB 1.0 to 1.3 s. Both took about 210 MB, or 85 MB after 200 writes.
The disks repeated 512 MiB of noise at random offsets.
