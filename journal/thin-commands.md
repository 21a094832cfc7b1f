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
| `api/client` | What is lost, if no site is sure |

The scripts are unchanged. They are still the only tests of the rules about mount points, and of the repeated call when a `forget` meets an `undelete`.
The reading of job files stays in `cli`, since its keys are the flags.

A search for runs of six like lines in the code added since 7736eb4b gave 100 pairs. Nearly all are imports or fields. Two were worth writing once: the frame of two benchmarks, and the start of two tests of collection.
