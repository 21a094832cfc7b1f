# Replacing a disk only with proof that it is idle

## The problem

Three known bugs lost a guest's disk, and a fourth cost time. All had one cause: the check searched `/proc`, and took "found nobody" for "idle".
It missed a QEMU without locks in another container, a guest that came within the 5 s for which `restore` kept its search, and one that came just before the rename of `dump`.

## Options

| Option | What came of it |
|---|---|
| [Search harder](disks-in-use.md), as in 0cc2512b | Each fix added a size limit or a cache, and left a smaller window. |
| Overwrite only what the operator names | He does name it in the first bug. |
| Always demand `--replace` | Scripts would always give it, and it proves nothing. |
| **A lease from the kernel, and `--replace` where there can be none** | Chosen. Linux refuses a read lease while anybody has the file open for writing, and a write lease while anybody has it open. |

The earlier objections to a lease were that it names nobody, and that NFS refuses it for idle files. So the search stays, to name a user after a refusal and to find signs of one where there is no lease.
A lease counts only on a list of local file systems: FUSE grants one whatever its server knows. An NBD export counts as a device, since it may be a running guest's disk.

Three callers mind different users:

| | Writer | Reader |
|---|---|---|
| `image restore` writes in place | Refuses | Refuses. An unseen reader may be a guest that has the file as its backing file. |
| `dump` gives the name to a new file | Refuses | Refuses a QEMU, a loop device or a holder of a lock |
| `restore` does so for many files | Passes one that it can name and that is no QEMU, as with a service's log | Refuses only for QEMU's locks |

`restore` takes no write lease, since that makes a non-blocking open fail, and its own workers open other links of the same file.

`dump` holds a read lease, exchanges the two names, and changes back if the lease was broken. The lease is not held during a restore in place: every `qemu-img info` would wait 45 s, and then break it.

## What it costs

| | |
|---|---|
| `restore`, for each file that it replaces or deletes | 3.8 µs and an open (`BenchmarkCheckDetached`). For 10,000 small files the CPU was 2.2, 2.3 and 1.8 s before, and 3.3, 1.8 and 2.5 s after, alternately on a busy machine. |
| The same, for a file that has a writer | One search: 50 ms among 680 processes on busy cores. A thousand open files cost most of a minute, where the cache made them free. |
| The same, on a file server | A question about locks. A file of whole sectors, or with qcow2's magic, also gets a search. |
| A blank device without `--replace` | It is read once more, as far as the disk reaches. |
| Scripts | Those that write over data on a device, an export or a file server must say `--replace`. So must those on macOS, which has no leases. Windows proves it by an open that shares no writes; that code was compiled, and not run. |

## What is left

An open that has found the old file, but has not yet reached the lease, still gets a file with no name. [`restore` has since learnt the same rules](bugs/restore-replaces-a-disk-in-use.md).
