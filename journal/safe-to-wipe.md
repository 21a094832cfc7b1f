# What is safe to wipe

## The problem

Six checks tell an operator to go on: a disk's `drained`, `node drain`, `node remove`, `ONLY THERE`, `site lost`, and the status of old machines. Each had its own list of where data may be, and a model that wrote none of the code got four of them to pass over an only copy.

| Where an only copy may be | Checks that knew, in 0.6 |
|---|---|
| Folders of an earlier lineage | A disk's, and `site lost` |
| A copy of the catalog that is ahead | A disk's |
| A keeper whose other copies are all surplus | None |

## The rule

`roster.Node.Uncatalogued` lists the paths on a node that the catalog does not account for. A node or disk with any such path is not drained.
For a whole site, `Parts.OnlyOnDisks` reads the catalogs in those paths, and answers "nothing" only if it can tell. `ONLY THERE`, `site lost` and old machines go by that answer.

## How another site learns it

None of the others was built.

| Option | Why not |
|---|---|
| Send the exact count with each reply | Each reply, several a second, would need a call to every node with such a folder. A cache at every node would make that a hundred times a hundred calls |
| Count one whenever a site has such a folder | A rebuilt site keeps harmless folders until an operator deletes them, so the check would fail where `site lost` passes |
| Have `status` always ask | It would wait for the WAN in every healthy mesh |
| **A flag in each reply, from the nodes' reports, and a question only if it is set** | Chosen. It costs nothing without such folders |

## Copies that may be dropped

The first idea was to count no copy at a site that is no keeper. But a site drops a copy only on the fresh word of every keeper. So with a second keeper, either that one has the snapshot or the copy stays. Only a host's only keeper needs the rule.

The catalog's tallies do not know hosts, so this count reads snapshots. It stops in each dataset at the first that is only at the keeper already, and at 10,000 for a site. So it may be too low, but is never wrongly zero.

## What it cannot see

A disk or node that the answering node has not seen since it started [counts as unknown](bugs/wipe-check-passes-while-a-site-restarts.md) for the site's checks. A drain goes by the folders that are known, so that a node with a dead disk can still leave. A site of release 0.6 sends no flag, so only `site lost` asks it.
