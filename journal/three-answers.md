# Three answers to whether a snapshot is meant

## The problem

A record lists only `/` if its host has a fence, and only a common folder if its sources pass 4 KiB. `--path` then went by a guess from the manifest.
The guess erred towards yes, was yes if the manifest could not be read, and was remembered by the job. That was harmless in a list. It also chose what `forget` ended and `lock` locked, and four scripts lost or misplaced snapshots by it.

A manifest of 0.6 can't show its sources. `/srv` with one entry excluded gives the same tree as a backup of each of the other entries.

## Options

None was timed. Those that were rejected fail on a case, and not on speed.

| Option | Why not, or why |
|---|---|
| Remember the guess by snapshot, and refuse if the manifest is away | It still takes `/srv` for a source of `/srv/payroll` with an exclusion |
| Put a short hash of each source in the record | Any site could decide. But sites outside a fence could test guessed paths one by one, a long list does not fit, and a restore needs the paths themselves |
| Put the list in a chunk of its own | A field that names a chunk needs an odd tag, so 0.6 could not read the snapshot |
| Try lists of sources against the job's hash | Exact when it succeeds, and needs nothing new. It fails for sources inside sources, and a central job has no such hash. **Kept for old snapshots,** with at most 4,096 tries |
| Mark the sources, and the folders that lead to them, in their entries | An even tag, which 0.6 skips. It has no limit on size, and stays inside the fence. **Chosen** |

The record says that the marks are there by having the hash of the sources in the annotation `abridged`. A site of 0.6 takes any value there, so this needs no format.
The marks are not trusted without it, since a host of 0.6 may copy an entry with its unknown fields.

A first idea was to demand that the marks match the hash. But an exclusion can leave nothing of a name that a wildcard has matched, and every `--path` would then be undecided for that job. So marks also count if the tree has nothing outside them. That answer is remembered only for its own tree.

## What each command does with the third answer

| Command | An undecided snapshot |
|---|---|
| `forget`, `hold --remove` | Nothing is changed. Exit 1 |
| `lock` | The sure ones are locked, and the rest named. Exit 1 |
| `hold` | It is held too, with a warning |
| `snapshots`, `export`, `find`, `restore-hosts` | The rest is done, and it is named. Exit 1 |
| `latest` | Refused, if it is the newest that is not ruled out |

`snapshots` leaves it out, because scripts pass that list to `forget`. With `--latest N`, a sure match is undecided too if newer undecided ones could push it out.

## `--latest` beside snapshots that are not here

| Option | Why not, or why |
|---|---|
| Count only what the site lists | `lock` and `forget` at a lagging site take an older snapshot |
| Count all that it knows | Tried first. `lock` then keeps only a snapshot whose one site is destroyed |
| Always take the newest of both | An ordinary backlog would lock an older snapshot for years |
| Count all, and add the newest in reach if no lister of one of those answers | **Chosen** for commands that keep or read. Those that end something count all, and never add |

## What is left

A central job's abridged snapshot from an agent of 0.6 is undecided for every path that it has. Nothing in it says which were sources.
