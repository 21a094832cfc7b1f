# A review of the whole design

The 358 files that changed between 044eaa8 and dc52415 had been reviewed piece by piece, and never together. The review
asked whether anything is written twice, whether the folders show the way of the data, and whether anything can lose data
or give a wrong answer. It read nearly all of the product. It did not read `lab`, nor most tests.

## The tools found little

| Tool | Result |
|---|---|
| A search for copied code | 146 pairs. 91 are import blocks, and nearly all others are alike only in shape: commands' boilerplate, JSON structs, switches, tests' set-up. One led to a change |
| `deadcode` | Only `kv.Memory`, which the simulations use. Counting the uses of each exported name found one dead method |
| Decoders against fuzz tests | Every hand-written decoder had one |
| File sizes | No file of the product was over 350 lines |

What was really written twice had other names and another shape each time, and was found by reading.

## Bugs

| Commit | What was wrong |
|---|---|
| 6300fef | `site add` took any kit. With another mesh's it recorded the wrong key for the new site, which could then never join. Its name was spent, and **no expiry could finish** until it was retired, since every member must agree. `node add` and `trash empty` took such a kit too, and failed obscurely. All three now compare the kit with the profile first |
| 4cdbc23 | `trash empty --all --host "$HOST"` with an empty variable gave up the whole trash |
| 1ee2444 | A file that the tree builder refused was reported, but its folder counted as complete, so `restore --delete` would have deleted it. This has no test |

One suspicion was wrong: that `restore --delete` into `/` removes what was excluded there, since a snapshot's root has no
entry to carry the mark of an incomplete folder. The root always counts as incomplete. The manual now says so.

## Written more than once

| Commit | Copies | Now |
|---|---|---|
| 39ce921 | Seven readers of varints and lengths: blocks, packs, patches, segments, manifests, the host's cache and the index | `format/fields`, with a fuzz test of its own. Those files lost 153 lines |
| e5025a2 | A wrapper in each package for a read of the state machine, with or without a barrier | `Group.Look` and `Group.Read` |
| 6d8a33e | Two loops that announced a site's addresses | One |
| bcce4a5 | Three tables of Unix file types | One |
| 7e51c48 | Two readers of a dataset's settings | One |

The readers differed in one thing: some took a varint with padding. The common one takes only the shortest form, which is
all that any version has written. Comparing manifests took 344 to 467 ms before and 370 to 493 ms after, on a busy machine.

## Left as it is

- **Collection's memo** resembles `recent.Map`. That map's links would add about 40% to its 100 MB.
- **Three look-ups by an ID's prefix** differ in what each may reveal, and to whom.
- **Two readers of extended attributes,** for backup and for restore, differ in which errors they pass over.
- **`repair.Health` and `api.StorageStatus`** have like fields. One is a wire format, and must not follow the other's changes.
- **The lab's copies** of small helpers. It imports nothing of the product, so that it can't share a mistake with it.
- **The folders.** They follow the data: `host`, `front`, `site`, `mesh`, with `format` beneath. No move was worth its churn.

## The manual

Every link, flag, command, test name and commit in the manual and this journal was checked by script against the tree and
the binary, and the pages for users and operators were read beside the code. Nothing was stale.

## The changes since

The commits to the product that followed dc52415 were read as they landed. None had a bug that the reading could find. These took the most care:

| Change | What could have gone wrong, and why it doesn't |
|---|---|
| Lent buffers (5f7c6fe, 97cba58) | A buffer that is used again too soon would store wrong bytes under a right name. A failed upload's write reads only encoded bytes, which are not given back. A failed unpacking or repair gives nothing back. The loser of a hedged read can only leak its buffer |
| The census (3fe86dc) | It assumes that a node holds one good shard of a pack. The pack table refuses any other layout |
| A cancelled call's connection (d317f11) | A late reply could answer the next call. The connection is used again only once that reply has been read to its end |
| Hashes in place of names for `--delete` (130b8d1) | A collision spares a file, and never deletes one |
| A slower election clock (bc9a4cf) | No read rests on a lease, and a leader whose disk hangs stops saying that it leads |

Each test that changed was compared with its old form. One is looser, on purpose: a buffer may be 2.5 times the size asked for, not 1.25
(5f7c6fe). Others had been eased, and were made up for: a short link's rate (aaa9c58), and the files that repair leaves behind (834e59b).

## A second look, at things of one kind

A later review counted five trackers of liveness, five hand-made caches, four fair queues, two launchers of a mesh and four drivers of load,
and asked for one of each. The search for copied code was no help here: of 266 pairs, those outside tests that were read were import blocks,
structs and lists of constants. `deadcode` found only `kv.Memory` and two hooks of the simulation. So each kind was taken by reading.
**None of the choices below was measured,** apart from the memo's size above.

| Kind | What there is | Why it is not one |
|---|---|---|
| Caches | `recent.Map`, with six users | It is the general one, and a new cache should use it. It is under 50 lines, and bounds bytes, not entries |
| | A host's `fetch.Cache` | It joins concurrent fetches, and keeps what was read ahead from being pushed out before its use |
| | Encoded segments, opened files, and the name sets of running restores | They end by age, and the last two grow while they are held. `recent.Map` knows neither |
| Queues | `rpc/fair` | It is the only one that shares among callers. `cpu` has two priorities, a disk's queue sorts by offset, and a link's by dataset |
| Liveness | `rpc` notes when an address was last heard, and `roster` which of a site's nodes answer | |
| | `gossip` and `wan` each follow the other sites | One runs on the leader and the other on each gateway. A cut can part one node from a site and not another |
| Launchers | `localmesh` for `meshvault up`, and `lab/mesh` for all tests and measurements | The lab imports nothing of the product, and must be able to run an earlier release |
| Load | `night` times one machine, `fleet` many, `remote` one link, and `drill` records races | They share `lab/workload` or `lab/mesh`. What is left of each is its own way of timing and judging |

`internal/cli` did hold logic that was not a command: failing over between sites, and finding the latest snapshot. Those are now `host/failover`
and `host/latest`. A script unfolded 434 lines that assigned and tested, or assigned and appended, at once.

The manual had grown to 30,000 words without its figures, many of them in riddles. The rewrite
dropped fourteen pages, moved what users need from them into pages by task, and ran the examples against `meshvault up`.
