# What the checkers excuse

At 81cd221 the checkers of the drill and the simulation had 23 excuses that could hide a broken promise. A model that wrote none of the code took out nearly all at once, ran the simulation, and put back only what a seed showed to be needed.
`TestAFaultExcusesOnlyWhatItExplains` and its neighbours hold histories that the old rules passed.

| | What was excused | Now | Why |
|---|---|---|---|
| 1 | Every disturbance counted as the site being down | Narrowed | `crash`, `freeze`, `cut-node`, `slow-disk` and `late-messages` count as one node out, `cut-site` as a cut link, and one that finds no victim as nothing. The other seven hold up steps or connections anywhere in a site, or the host itself, which no promise covers. |
| 2 | `hang` was only in `transfers` | Went | It is in a quarter of all worlds with two sites or more, besides those that choose it. One site has no transfers. The time to heal counts from its end, since a rebuild needs the hung site. |
| 3 | `Lacking` passed over some datasets | Went | Already in a2045b9. |
| 4 | With a policy and any wipe, collection could wait for ever | Went | With the fix for seed 40060. |
| 5 | A wrong clock turned off the checks of policies and of collection | Went | |
| 6 | `undelete` need not work after any fault | Went | It must, whenever the site serves. |
| 7 | A policy could empty a dataset after all sites were rolled back | Narrowed | Only after all members were wiped at once while another site was being added, or was retired, and one snapshot must be left even then. Of 150 seeds of `membership` with `--sites 2 --faults roll-back,add-site`, 58 reach that case, and all pass. |
| 8 | After a wipe 25% of the space was enough, and the simulation measured nothing | Went | Both demand 95%. The drill now also forgets what `site lost` lists, as the manual says; without that, seed 31056 kept its space. |
| 9 | The simulation gave up any lost snapshot that had ever been forgotten | Narrowed | Only if its `undelete` or `hold` exited 1 to say that it is whole nowhere. In seed 100069 it expired before a second site had it, and then rotted. The real drill now does the same. |
| 10 | A rebuild got twice the time, with new faults held off | Narrowed, barely | Only if another fault met it, which in a long drill is nearly always. A rebuild needs every site, so steady faults can rightly hold it up. A rebuild that never ends under them is still not seen. |
| 11 | `gc` and `check` could fail or hang with one node out | Went | |
| 12 | Collection could break off a restore with one node out | Went | |
| 13 | `latest` need not work once anything in the dataset was forgotten | Narrowed | Only while a forget may be about to reach a snapshot that could be the latest. |
| 14 | A backup need not move on from a site that is full or dies | Narrowed | It must, unless links are cut as well, or a site is stalled as in 1 and may still answer. |
| 15 | `policy apply` may fail for 15 s after a fault anywhere | Stays | The manual says that retention waits for the other sites. It no longer follows a disturbance of one node. |
| 16 | A retired site's hold or undelete | Narrowed | Only if it exited 4, which tells the operator just that. |
| 17 | A site whose disks are away owed nothing | Went | It may refuse to list, but a listing that it gives must be complete. |
| 18 | A rebuilt site owed nothing beside a retirement, and never the trash | Narrowed | It owes all that the members held. The trash stays excused: a site does not fetch what expired before it had it, and the history can't tell whether it had. |
| 19 | A second snapshot or a false sibling, after a wipe or under a backup longer than the trash period | Stays | The second snapshot is a limit of promise 3, and the false sibling is still hidden. A policy must now have been set by then. One case was added, for seed 100214. |
| 20 | A failed audit was ignored once the site had ever been wiped | Narrowed | Only while that rebuild is under way. |
| 21 | The audit runs `node recover` by itself | Stays | It cuts the power of all nodes and empties one, after which the runbook asks for that command. It runs it only if `status` says so, and only for the emptied node. That the site needs an operator then is still not counted as a fault. |
| 22 | Bytes sent with a node out did not count for a quota, and a refusal was right from half | Went, and narrowed | Every confirmed backup counts. A refusal is right from four fifths, for the manifests. Only a backup that met a fault may count twice, since it may send its data again. A wrong clock still turns off the upper bound, because a night is measured by the clock. |
| 23 | After any rollback and any change of members, undeletes and frees were not judged | Narrowed | Only if the rollback came after a change, and so may have undone it. |

## What then showed

The seeds ran on commits between 21c5551 and 3c17993, with these rules as they stood at the time. So they do not repeat on later ones. A world's name means that it was chosen with `--world`.

| Seed | Showed | Cause | Outcome |
|---|---|---|---|
| 10038, 10064, 30013 (`everything`) | `snapshots` failed as a node was added | [A bug](bugs/new-node-calls-data-lost.md) | Fixed |
| 50149 (`leadership`) | A backup was refused for its quota, and listed | [A bug](bugs/saved-backup-refused-for-its-quota.md) | Fixed |
| 40060 (`membership`, 21c5551) | A policy left no snapshot of a dataset, and collection waited for ever | Both members were rolled back at once, seconds after a third site was added. As far as the logs show, that one gave them back their expiries and releases, and the successors were lost. No site can undelete then, and the newcomer releases nothing without a successor. | [Fixed](bugs/newcomer-takes-last-snapshot.md). Excuse 7 stays, since only the newest whole snapshot comes back. |
| 31028, 31038 (`everything`, 8a9d5ec) | A site of three refused backups while one node was full | A collection left that node with just its reserve. `Stripes.Place` then refuses on purpose, so that no pack keeps one spare for good, although it carries on if the node has no room at all. | [Fixed](bugs/stranger-on-one-disk-stopped-backups.md) |
| 70057 (`membership` with `--faults roll-back,add-site,cut-site`, 3c17993) | `seed export` was refused at a site that had healed | It had been rolled back to before a site was added, and learnt that only after it had called itself healthy. The manual allows that. | A false alarm that is not excused. It needs three rare things. |
| 100214 (3c17993) | One backup had two snapshots at one site | The site went back to disks that were copied during the commit. The try that had been dropped then seems to have won. | Excused by 19 |
| 55 (21c5551) | `site retire` was refused | The site had the longest trash period, and was running. | The drill stops its nodes, as the refusal says |
| 41020 (`membership`, 8a9d5ec) | An added site never got healthy | All others were rolled back to before it joined. | The drill adds it again, as `status` says |
| 20115 (`expiry`, 21c5551), 1114, 1129 (8a9d5ec) | A site did not heal while its transfers hung | The hang outlasted the time to heal, and `status` gave no answer during it. Whether a real hang can stop `status` is not known. | See 2 |

The last run had 1,212 general seeds from 100001, just after 3c17993. Only 100069 and 100214 failed, and both pass by the rules above. `TestShortDrill` passed 20 times of 20. No long drill on real processes has met these rules yet.

An added site may undelete what it was barred from, if it has all of the snapshot. The simulation has no allowance for that: one was tried, and a reader found that it also excused every ordinary undelete at an added site. None of 220 seeds needed it. A seed that reaches the case will fail, and must then be read.
