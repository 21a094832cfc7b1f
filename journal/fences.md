# Fences

**Problem** A host's contents and file names must not reach a site outside its fence. Until placement, every site got every chunk that it asked for by name, and records, failures and the audit log carried paths to all sites.

## Finding the leaks

Reading the code gave the list below. The test then marks a host's folder, file names and contents, and searches the site outside. A search of its disks proves little, since packs and the audit log's paths are encrypted with a key that every site has. So `harness.Search` also reads the memory of the site's nodes, which run with the garbage collector off, after they have been made to read all that they store. Two controls show that the search can succeed: it finds the marker at a keeper, and another host's marker at the site outside.

The memory search found one leak that the reading had missed. `snapshots --path` sent the path to each site, as a hint that only saves it some sending.

| Way out | What stops it |
|---|---|
| A backup at the site | The site refuses begin, upload and commit. The host refuses too, from what it remembers. |
| Offers and pushes | They go only to keepers ([placement](placement.md)). |
| Plans and segments | They name their snapshot, and the server checks its host. |
| Chunks by name, as for manifests fetched ahead | See below. |
| Delta bases and samples | Nothing was needed. A base is never sent, and a block that has other chunks too is encoded anew. Only hashes cross. |
| Paths in records | They are abridged to `/`. |
| Failures and runs' messages | Host and site each replace the message. |
| The audit log | It has no path of a fenced host's download, and no search terms once any fence exists. |
| Damage in `report` | Nothing was needed: a status names files only to an operator, never to another site. A filter was written first, and deleted when removing it failed no test. |
| A restore's reads, which name a file | The client leaves out sites outside the fence. |
| Seeds | An export has only what its site keeps, and a site outside a fence takes no other's disks. |

## Chunks by name

A request for remains names chunks and no host.

| Option | Why not, or why |
|---|---|
| Find the chunks' hosts in the pack table | It knows users by pack, so it would refuse what an open host shares a pack with. |
| Name a snapshot in the request | The callers read several snapshots through one source. |
| Go by the site's last acknowledgement | A site that was wiped since still seems to have the rule. |
| **Send the asker's vector** | Chosen. A site with the rules asks only for what it may have, so the server need only check that it has them. A fence is no defence against a site that lies. |

## Records without names

The first plan was to store what `HideNames` gives a viewer. But a client skips the check of such a record against its ID. So a stored record is abridged to the root instead, as one with too many sources always has been, and everything that reads sources from the manifest already worked.

Three things did not. `restore latest:PATH` refused as soon as the dataset had a newer job with other sources, which seemed to have left the path out. It now guesses the sources from the manifest, and believes a guess that has the job's hash. A site that can't read the manifest offers such a snapshot for any `--path`, and with placement it never gets the manifest, so its guess now gives way to a keeper's answer. And the test for two datasets with a stream of the same name went by the listed paths.

The cost is that `snapshots` shows `/`. An agent's job also can't tell that a virtual machine's last snapshot lacked a disk, and takes the safe course.

## What the host remembers

The answer to `Begin` has the fence and the positions of the rules, so a backup takes no further round trip. A failure can come before any `Begin`. Its report already pinged a node, so the ping says whether the mesh has any fence, and only then does the host ask. A site of the last release would take the unknown call for a node that is starting.

A refusal uses the code for a retired site, on which hosts of the last release go on to the next. They send their paths to a site inside, which abridges them.

A model that wrote none of the code then found no content outside, but one more name: a host's own `find` sent its terms to the first site, for the audit log. A machine that remembers the fence now sends none.

## Left as limits

An operator's machine does not know a host's fence before its first answer. Asking first would add a round trip to every `restore latest:PATH`, also in meshes without rules. So a typed path reaches the memory of the sites that are asked. A central job's paths are a setting, which every site has since an agent may poll any.
