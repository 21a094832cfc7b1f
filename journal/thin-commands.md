# Decisions leave the command line

`cli` held rules that only shell scripts on real meshes reached, such as which job `latest:/PATH` means. A case cost a mesh, and a site that fails in the middle of a search was hard to stage.

Tests inside `cli` would have been less work. But the rules reached the flags, the profile and the terminal through one embedded struct, so each test would have had to build that. They moved instead, with the same messages.

| Package | Decides |
|---|---|
| `host/choose` | Which snapshot an argument means, and whether a path was left out or deleted |
| `host/fleetrestore` | Which jobs `restore-hosts` writes, in which order, and the state of each |
| `host/sourcelist` | What the paths of a backup mean, and where a relative pattern starts |
| `host/dumpfile` | Whether a dump replaces its target or is written in place |
| `host/script` | How the commands around a backup end |
| `api/client` | What is lost, if no site is sure; when a `forget` is repeated; which sites `trash empty` asks |
| `cli/jobs` | What a job file means, the order of a job's steps, and the exit code of several jobs |
| `cli/exit` | The exit code of an error |

The scripts are unchanged. They are still the only tests of the rules about mount points.

Job files were first left in `cli`, on the guess that they could not be parted from the flags, which are their keys. But the reader needs only a `pflag.FlagSet`, and knows a few flags by name.
So it fills a set that the caller makes, and a test gives it six flags in place of all of `backup`'s. The tests of job files and exit codes take 0.4 s, and start no mesh.

`find` and `diff` still decide some things in `cli`: which snapshots `--snapshot` means for a pattern, and when a path counts as unread.

A search for runs of six like lines in the code added since 7736eb4b gave 100 pairs. Nearly all are imports or fields. Two were worth writing once: the frame of two benchmarks, and the start of two tests of collection.

## Details that the manual leaves out

`latest:/PATH` chooses between overlapping jobs by these rules:

- A job that saw only what lies under a mount point has none of that disk. If one job was saved while another ran, the times of their files decide which is newer.
- A few excluded files do not bring back a job that has not run for eight days, or a job of the same dataset that names the path no more closely.
- If jobs save only parts of the path, the newest is taken, unless another has all of its parts and more.
- The command refuses to choose if both jobs are in one dataset, or if what the newer one lacks may have been deleted and not excluded. The exception is an older job that still runs and names the path more closely.
- It also refuses for a folder that only the older of two `/home/*` jobs has, and for an empty folder that may be a bare mount point.

`restore-hosts` combines the jobs of a dataset by these rules:

- A job that has gained a path replaces its earlier form, unless the two have taken turns, the later one can't be had, or it plainly leaves something out. With `--before`, a job that has run again since counts, however old its snapshot is.
- `TARGET/.meshvault` records what the target holds, so that nothing older replaces it. `--delete` leaves the sources of all overlapping jobs alone, and one busy job turns it off for its dataset.
- What the newer job lacks in a folder that it has whole stays out. The target gets the files of both jobs if the newer may have seen only what lies under a mount point.
- If one job saved the folder behind a symlink and a later one only the link, the target gets the folder.
