# What a host does when the input is not what it seems

Each of these gave a wrong result with exit code 0. The scripts in `test/e2e/testdata/host` repeat them on real file systems.

## A symlink above a source

A restore replaced every symlink that stood in a folder's place, which is what keeps it inside the target. Above a source that
destroys something the backup never held.

| Option | Why not, or why |
|---|---|
| Store the source under its real path, beside the link | `restore ID:/srv/site` would stop working, and so would every exclude list |
| Follow any link above a source | Whoever owns a folder on the way could send root's restore anywhere |
| **Keep the path, and note the link's text on its folder** | The restore follows exactly the link that the backup did |

Older snapshots have no such note, and an administrator may move a folder to a new disk afterwards. So a link that root or the user
made is followed too, but only to a folder inside the target. In place, what is left is refused and not replaced. When the link is itself
being saved, as with `/` and `/lib/modules`, one name can't be both, and only there the source moves to its real path.

## Mount points

A bind mount has the same device number as its parent, so the test is `statx`'s mount-root attribute. Stopping `--delete` at every mount would
break `backup /home` where `/home` is a disk. A mount that is named as a source is therefore entered, unless the snapshot's folder is empty,
which is how a bare mount point looks. Recording in the snapshot whether a folder was mounted would be more exact, but says nothing of older ones.

## Patterns

A list of literal names and a list of patterns look the same. An option to say which would leave the default wrong, so a pattern also matches the name
that is spelt like it. The price is that `plan [v2].txt` brings `plan v.txt` along. An unset variable used to stay as it was written, which avoided
`/*` but saved the secret that the line was meant to exclude. It is now refused where it can only be a variable, and `$RECYCLE.BIN` is still a name.

## Memory

| Case | Before | After: the host's backup and restore; the largest node |
|---|---|---|
| 4,000 nested folders with 255-byte names | 2.1 GB; a node 4 GB | 83 MB and 150 MB; 123 MB |
| 3,000 files with 65 KB of attributes each | 391 MB | 199 MB and 143 MB; 386 MB |
| A 50 MB file with 2,000 names | 93 GiB read | 50 MB read, in 0.16 s |

Every level of a walk held its whole path as a string, and so did each step that was queued ahead. Paths are now linked to their folder's, and are
written out only for a message. Every window was counted in entries or nodes, and an entry may be ten thousand times its usual size. Windows now count bytes too.
A reader can't know a node's size before it has it, but a leaf whose first and last name are equal holds one entry, which is what long attributes cause.

Counting those bytes in the restore's batches first went wrong. They were added before the file's extents, so a file of one chunk could be split over two
batches, which the writer relies on never happening. A run on real processes showed it, as failures in 7 of 3,000 files.
