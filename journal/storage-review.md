# A review of patches, pooled buffers and the upgrade from 044eaa8

Patches made one pack depend on another, buffers began to be reused, and the index gained filters, all in a short time. I read
those changes against the five promises, and tried to turn each doubt into a failing test. The machine was busy throughout
(load average about 80 on 32 cores), so nothing here is a timing.

## Three bugs

None lost data. Each stopped a site from doing its work.

### Upgrading one node took its site down

I ran a mesh of 044eaa8 and restarted one node on the new build, as the manual says. With the first delta that it received, the
other two nodes stopped: `unknown command "pack.add.leaning"`. Upgrading a stopped mesh worked, so only a real mixed site could show it.

| Option | Verdict |
|---|---|
| Say that a site must be stopped as a whole | It breaks a documented procedure, and the price of overlooking the note is a crash. |
| A site-wide version in the log | It needs a new command itself, which is the problem. |
| Each node's report says that it knows patches, and none is stored until all do | Chosen. The reports were already there, and a chunk can always be stored whole. |

A node that has been down for a minute is not waited for, or one dead machine would turn patches off. If it returns on the old
build it stops, and does no harm.

While a site is mixed, its collection fails with `malformed reply`, because a weight gained two fields. It drops nothing, so I
left that to the changelog. I also went back: one node of a mixed site can, and a node of a site that has patches stops at
once. After it was upgraded again, everything restored.

`TestAMeshIsUpgradedOneNodeAtATimeAmidBackups` needs an old build. `TestWhatEarlierReleasesStoredStillOpens` doesn't: it starts a
site of four nodes that 044eaa8 stored, from a 250 KB archive.

### Salvage and the index waited for each other

An index that lacks a pack, as after a power cut, reads its trailer. If that is lost, the index waits until salvage has removed
the pack. Salvage used to need no index. Now it first revived the patches that lean on the pack, and asked the index where their
bases were. Neither could move, and with the index stuck no exact lookup is answered, so no commit either.
`TestALostBaseIsSalvagedWhileTheIndexWaitsForItsTrailer` gave up after 30 s.

| Option | Verdict |
|---|---|
| The index skips a pack whose trailer is lost | Unsafe. If the files come back, its chunks look absent, and collection copies only weak ones before it drops a pack. |
| Salvage reads the bases from the packs that are leaned on | Chosen. The table already names them. It misses a second copy of a lost base in some other pack, and that chunk is then fetched again. |

### A full site could not free bases

Collection needs little room because it can go one pack at a time. But it condemns all the chosen packs first, and a patch on any
of them must be stored whole. So one pack of patches that leans on ten needs the room for all ten at once. On a full site of 24 MiB
nodes, with about 14 of 22.6 MB forgotten, four collections in a row failed for lack of room and freed 14 KB.

Pardoning the other bases after a failure comes too late, since the failed attempt has used up the reserve. Now the choice itself stops
when the patches' growth reaches half the room that is left, and the next collection goes on. `TestAFullSiteFreesBasesAFewAtATime` is that site.

## What held

| Doubt | Why not |
|---|---|
| A base is dropped under a patch | The table refuses the drop, and refuses to lean on a condemned pack. Neither rests on marks or timing. |
| Chains and cycles | A pack can lean only on an older one that holds blocks, and a read of bases passes over patches. |
| A patch counts as present after its base is lost | It is as weak as the weakest pack that it leans on, and is removed before that pack can be. |
| A dirty buffer reaches parity | `Encode` clears the padding, and a short read clears its tail. |
| A filter says "absent" wrongly | A batch is noted before it is committed, under the lock that a rebuild takes to begin its scan. |

In a scratch build every pooled buffer, from 256 bytes up, was filled with `0xdb` when it was made and when it was given back. Under `-race`
the tests of store, repair, shard, index, rpc, replicate, collect and front showed no race and no wrong byte. One failed:
`TestAnEmptyDiskIsRefilled`, whose scrub call ended with `context canceled`. That is what a call gets when its node is seen to be
down, but I have not shown that the load was the cause.

The drill's database is 768 KiB, and a pack of patches takes 512 KiB of large edited chunks in one segment. So the same build also lowered
the thresholds to 1 KiB and zero.

| Drill | Packs of patches begun | Backups | Restores | Faults | Violations |
|---|---|---|---|---|---|
| Seed 11, 3 sites of 4, default faults, churn | 312 | 1,192 | 917 | 33 | 0 |
| Seed 12, 2 sites of 6, rot and kills, churn | 133 | 820 | 630 | 19 | 0 |

Those ran before the third fix.

## Left as it is

- The growth of a patch with several bases is counted by its share of each, although losing one stores all of it whole. So
  collection can overrate what a pack would free.
- All the patches on one base pack must still fit at once. They are smaller than its garbage, by that estimate.
