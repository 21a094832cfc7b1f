# Placement: the core

This entry is about which site fetches, keeps and drops what. The commands, fences and buckets have their own.

## The problem

Every site had to hold everything. A small office could not join, and a new site added no room. The code said "not listed" where it meant "on its way" in about 140 functions.
A rule now names a host's keepers. It is the first feature that lets a site delete an unexpired snapshot, so the design began with a small model, and each rule below is one without which that model lost a copy or stalled.
The model had no chunks, pins, doubts, locks or verdicts. The last table has what those added.

## Where "elsewhere" is stored

| Option | Why not, or why |
|---|---|
| Work it out from the rules at each read | Nothing would be stored or sorted. But the pending index, its totals and the tallies would count snapshots that are not fetched, and a branch would pass over 660,000 rows at each look. Collection's drop is fenced by the last pending number, which must grow when a rule makes a snapshot wanted |
| A row for each host | An edit must know a snapshot's old index rows, and a host can have more snapshots than one entry may change |
| A field of the snapshot's row | The row is an array, and can't grow |
| A row beside it | One more read for every load, also without rules |
| **The top bit of the pending number** | Without rules no byte changes. Snapshots that are elsewhere follow the pending ones in the same index, so the search for losses pages through both with one cursor |

The index of datasets says so too. A pass after a change of rules therefore loads only the snapshots that change, and the search for surplus only a dataset's newest.

Each write of a snapshot sorts it by the present rules, so the pass only has to touch them. Whether any rule exists is a flag in the catalog's row of counters, which every change reads anyway.

## The drop

| Rule | The race without it |
|---|---|
| It rests on fresh answers | B lists it and is destroyed. A drops the last copy |
| A keeper answers only once it has the asker's records | B answers, and then drops under an older rule. One copy of two is left |
| A site answers only if its own rules make it a keeper | A is rolled back to a rule that names B, while B has one that names A. Both drop |
| A change of rules or members since the question voids it | The rule flips while A waits, A answers B, and it flips back. So the changes are counted, and not compared |
| The keepers must be at least `copies` | Two fences leave no keeper, so "every keeper" has it |
| A successor counts at a site that is no keeper if the keepers list it | Otherwise the trash never empties |
| Parents include the heads that are elsewhere | A host moves to a branch, and its last snapshot before that never expires. The search ends after 256 snapshots, since it runs inside the log. One that it misses only stays |

The asker need not be synced, or a branch would fill up after each restart while any member is away. But neither end may be replaying, since a summary brings rules that its vector does not cover.

What the model could not show:

| Finding | What was done |
|---|---|
| Between the question and the drop, the snapshot expires, the keeper frees it, and the asker rescues its own copy. The old answer then drops the last one | The drop names a life that had not expired at the question, and still has not |
| A branch's disks are away, so it withdraws the only copy. As "elsewhere" that would never be listed again, and collection would take the rest. The same goes for the strays after a rollback | A copy that was lost stays pending until the keepers have answered. A rebuilt site tells the two apart by its old logs. The price is that it may fetch a little before the answers come, and its rebuild does not wait for that |
| A site that is no keeper releases on the word of a listing. If the keeper then loses the successor, the last release frees the job's last copy | Such a site checks for a stranded snapshot at every release, and not only in the pass after an acknowledgement |
| A full keeper is excused by the policies, but would not be by a branch's release. Each would wait for the other | Both excuse it |
| With no keeper at all, no keeper lacks a snapshot, and a policy would count it | It then counts none |
| A branch's last copy of a job outlasts a forgotten successor for ever, since the rest never arrives | Not if the keepers have some of the job |
| After a checkpoint, a rescue asked whether the lost successor had reached every site. Under rules it never does | Once there has been a rule, it may have displaced any |
| A paused server of a disk loses its pin. An expired snapshot has a trash period for that, and a surplus one had nothing | It gets the same |
| A keeper's listing may still be only on flash, and its data may await an audit | It settles before it answers, and refuses while it can't read all |
| A branch lacks what a verdict must be compared with, and would reopen it for ever | Only keepers reopen verdicts. The whole simulation then found a site that became a keeper of what it had already, and never looked again |
| One mark for each rule is not enough when a host moves between two rules whose marks are both taken | A change of a rule counts as a change of the policies, so expiries that missed it are judged again |
| A tester, a model that wrote none of the code, lost a snapshot: one of two keepers rotted unnoticed, became the only keeper, and answered from its catalog. I had seen that case, and wrongly left it to the scrub | A host's only keeper runs the commit's check for rot before it answers, each snapshot as its difference from the last. That may take hours, so its leader does it in the background, and the asker comes back. A rule with one copy thus costs what a mesh of one site pays at each commit. Keeping the chunks for a trash period would only have put the loss off |
| The drill had a seed export fail, when its site dropped a snapshot that the export had listed | The export goes on, with a warning. A pin for each snapshot would cost two entries of the log |
| The floor at a former keeper would count only its own trash, and keep each forgotten snapshot for a year | It counts what is elsewhere too |

**Left as it is.** A drop that was never committed may lie in a copy of a site's disks, and apply after a rollback to those. That site has lost data since the question, which the promise excepts.
Where a host has several keepers, [only one looks for rot](bugs/branch-drops-what-has-rotted-at-all-keepers.md) before it answers. Another's rot then costs a fetch, as without rules.

## Offers

An offer names no host on the wire. The sender filters by its own rules, and holds offers back until it has the receiver's acknowledgement of its log, or its summary. It then knows any rule that the receiver knew.
Waiting for the whole catalog would have been simpler, but would stop a rebuilding site's offers for hours, also in a mesh without rules.

## A night with two copies

`meshvault-sim night --length 27m --scale 0.05 --stretch 30 --second-copy …`, in virtual time, one run for each row. The bound is the later of the last commit and the busiest link's time for the bytes that were sent.

| Second copies | Seed | Night, s | Bound, s | Ratio | Sent, MB | Newly stored, MB |
|---|---|---|---|---|---|---|
| No rule | 1 | 1,608 | 1,574, links | 1.02 | 261 | 540 |
| Over each site's fastest link, `1,0,0,2` | 1 | 756 | 753, hosts | 1.00 | 87 | 271 |
| The same | 2 | 622 | 618, hosts | 1.01 | 87 | 270 |
| A poor rule, `2,3,0,1` | 1 | 1,834 | 1,767, one link | 1.04 | 87 | 272 |
| The same | 3 | 1,805 | 1,770 | 1.02 | 87 | 270 |
| The same, without other traffic | 2 | 968 | 885 | 1.09 | 87 | 271 |

Against zstd's bytes the poor rule's ratios are 1.08, 1.06 and 1.14. The scheduler was not changed. In the first run with rules, each link to a site that is no keeper carried under 0.05 MB.
The poor rule is slower than no rule, although it sends a third: one site's data must cross the slowest link, and nobody may relay it. The nine-hour night and real processes were not run.

## A change of rule

`BenchmarkChangeOfRule -snapshots 220000` has a site of one node drop everything, and then want it all back. The snapshots have no data. Meanwhile one writer commits, and pauses for 50 ms.
**It is one run, on ten cores that a drill and eight simulations shared, at a machine load of 90 to 170.**

| While | Took, s | Commits a second | A commit's p50; p99, ms |
|---|---|---|---|
| Nothing changes | | 18.5 | 2.5; 14 |
| The site asks and drops | 138 | 15.4 | 9.1; 74 |
| It is a branch | | 13.2 | 21; 80 |
| It sorts them back to pending | 290 | 16.4 | 3.5; 67 |

So that writer slows by 1.20 and 1.13 times. The third row ran beside the drill's final restores, and I could not repeat it. With 24,000 snapshots it was 18.4 a second, and the other two were 17.0 and 17.4.
A run with 660,000 had not filled its catalog after 19 minutes, and was ended. At these rates its drop would take 7 minutes and its sorting 15. No night with data was run beside a change.

## The checks

Each rule above has a test that was seen to fail without it, except these: the settling before an answer, a branch's last copy, and the rescue after a checkpoint.
`TestEveryPlacementRuleIsNeeded` walks into eleven of the races, and `TestSimulationWithPlacementRules` changes rules at random amid rollbacks, retirements and joins.

The whole simulation has the worlds `placement` and `handovers`, and judges each drop as it is applied. It finds few of the mutations quickly, since most need two changes of a rule and a delay in one order, and the catalog's own check of the listings covers the simple cases:

| Mutation | Found by |
|---|---|
| `drop-pinned` | The first seed |
| `drop-on-listings` | 1 of 72 seeds, when rules changed at a third of today's rate |
| `drop-across-rules` | None of 38 |
| `lost-copy-elsewhere` | None of 35 |
| `answer-behind` | None of 24 |
| `any-site-answers` | None of 15 |
| `unplaced-successor` | None of 11 |

No world sets a fence, so too few keepers has no mutation there.
