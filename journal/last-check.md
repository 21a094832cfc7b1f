# The last check of 0.6

A model that wrote none of the code checked the product from outside on 2027-01-10, and changed none of it. It had six cores of a machine whose load was 150 to 340.
It listed what the brief and the manual promise, ran the scripts of all earlier bugs, tried to break the newest work, and recorded a mesh under faults.

**It found one loss and one wrong exit code, which are fixed, and one cost that is open.** No record shows lost data or wrong bytes.
On [the final code](#the-record-of-the-final-code), the recorder lasted 30 minutes and reached its last checks. It found that a clash can undo more deletes than the manual says, which is open. Two drills of eight minutes passed, but **no drill lasted 30 minutes.**

## What is promised, and what checks it

*Drill* names a rule of [the drill](../docs/dev/drill.md), which the simulation also checks. *Recorder* is [that of earlier checks](final-check.md#the-recorder), which shares nothing with the lab and is not in the repository.
*Tried* means [by hand on real processes](#trying-to-break-the-newest-work), in this check. Tests are named as evidence that exists: this check did not run or review them.

| Where | Promise | Drill | Also |
|---|---|---|---|
| The brief, [promises](../docs/promises.md) | A confirmed backup survives the loss of any node, and power cuts | `saved` | Recorder, `test/power-cuts`, tried |
| | A listed snapshot restores from that site | `whole` | Recorder, with each site cut off |
| | Snapshots made apart are all kept, the catalogs agree, and `latest` follows ancestry | `siblings`, `converges`, `latest`, `once` | Recorder |
| | An ID restores to the same bytes everywhere | `same` | Recorder, `test/exact` |
| | No needed chunk is deleted, and space returns | `kept`, `expires` | Recorder |
| | A site serves with a node out, and when cut off | `available`, `alone` | Recorder |
| | A site heals by itself, and says when it has lost data | `heals` | Recorder |
| | A site comes back from its disks, and rot is mended | `saved`, `whole` | `test/disks` |
| | A backlog does not starve tonight's backups | | [The lab's nights](../docs/performance.md) |
| | A snapshot of a live source has every file that was read | | Scripts of earlier bugs |
| [Jobs](../docs/jobs.md) | A host that misses its night is reported | `due`, until a clock is wrong | Tried |
| | Hosts follow the job that the sites list, also after cuts and lost sites | `due` | `test/e2e` |
| | A failure shows until its job succeeds | `failed` | `test/monitoring`, tried |
| | A job never runs twice at once, and a run that hangs is stopped | | `TestAJobNeverRunsTwiceAtOnce`, `TestAHookThatHangsIsStopped` |
| | A job runs only installed hooks, and saves no credential | | `TestTheAgentRefusesWhatASiteShouldNotSend`, `TestACentralJobSavesNoCredential` |
| [Placement](../docs/placement.md) | Keepers list all, and surplus goes | `placed` | |
| | No drop leaves too few copies | `enough` | The simulation's `handovers` |
| | No content or name passes a fence | | `TestNoContentOrNameCrossesAFence`, `TestAHostRefusesASiteThatHasLostTheFence` |
| | No command passes off a share as the whole | | `TestNoCommandPassesOffABranchsShareAsTheWhole` |
| | A bucket moves with every confirmed write | | `TestABucketMovesWithEveryConfirmedWrite` |
| [Retention](../docs/retention.md) | Policies keep what they say, and the trash lasts its period | `kept` | Recorder |
| | A hold, lock or undelete wins over expiry, also across a cut | `kept` | Recorder, `test/locks`, tried |
| | The floor holds for a year, and only the kit gets below it | `kept`, for minutes | `TestTheFloorHoldsForYears` on virtual time, tried |
| | The longest age limit counts, no clock hurries it, and a retirement spares a later machine | | `internal/mesh/retention`, tried |
| | The last good snapshot stays after an attack, and each clone's newest | | Scripts of earlier bugs |
| [Buckets](../docs/buckets.md) | A confirmed write survives, and its site shows it | `bucket-saved`, `bucket-kept` | Recorder |
| | Other sites show writes in order, and agree in the end | `bucket-prefix`, `bucket-same` | Recorder |
| | What was overwritten or deleted is in a restore point | `bucket-rewind`, `bucket-apart` | Recorder |
| | No locked version is deleted | `bucket-locked` | Recorder |
| | An abandoned write undoes no later one, and an object is dated by its arrival | | `test/buckets` |
| | The recipes work | | `test/s3-clients` |
| [Images](../docs/images.md) | A backup from a bitmap has the whole disk | `same` | `test/images` |
| | A served disk outlives nodes, sites and its snapshot's expiry | `served` | `test/images` |
| | A wrong bitmap is found, a guest is thawed, and no disk in use is replaced | | Scripts of earlier bugs |
| [Archives](../docs/archives.md) | The kit alone restores an export | `archived` | `test/offline` |
| [Security](../docs/security.md) | Hosts, roles and scopes are kept apart, revocations hold, and reads are audited | | `test/security`, scripts of earlier bugs |
| | A data disk shows no content | | `TestDataDiskShowsNoContent`, `TestNoDiskShowsKeysOrMetadata` |

So no record under faults covers fences, age limits, access, or a bucket whose keepers change. Only tests and scripts do.

## The scripts of earlier bugs

On 4ebd78ff, **355 of 361 were right,** with nine running at a time.

| Script | Why it was not right | Then |
|---|---|---|
| `mesh/backlog-crowds-shallow-link` | **A cost that 0.5 did not have.** What it sends now counts as tonight's data, whose limit [holds poorly on a short queue](tonights-share.md#a-short-queue). One CUBIC flow kept 0.2 of 20 Mbit/s. | 0.3 on 0950ab37, and 7.0 on 0cc2512b beside it. It is a known issue. |
| `within/drain-reads-whole-packs` | 3.4 times the node's bytes crossed the network, against a limit of 3. It counts all traffic, and the machine was starved. | 2.2 in a second run |
| `record/quota-once-on-each-side` | [A stated limit](../docs/promises.md#what-no-site-can-know) | |
| `access/identical-snapshots-read-unaudited` | It wants an entry for each snapshot. One `find` is now [one entry](../docs/security.md#see-who-did-what). | |
| `retention/console-backlog-to-dead-site` | It reads a line that `report` now prints only with `--all`. | Right with that |
| `images/agent-without-freeze-stops-all-backups` | The machine had no kernel for its guest. | Right with one |

## Trying to break the newest work

Each is one run on 4ebd78ff, unless it says otherwise.

| Aim | What was done | Result |
|---|---|---|
| End a snapshot that should stay | Limits and retirements of seconds, against holds, locks, holds on hosts, undeletes and longer limits. The same from the far side of a cut, with the trash emptied meanwhile. A rebuilt site, and clocks 100 days ahead. | All stayed. Across the cut, two more came back than had to, which was a known issue and is right on 0fe8e1a8. |
| Get below the floor without the kit | Ten ways to set a short limit, or to lift or narrow a long one | All were refused. |
| | `hold --future` at a cut-off site | **It exited 0,** where the manual promises 4. Fixed in 88de26a7, and right on 0fe8e1a8. |
| Have a retirement take a later machine | The name was enrolled again at a site that was cut off, and the machine backed up at another. | **All its backups expired, and `report` was silent,** even with its agent dead. If the first site was lost, that lasted for good. Fixed in 607aa25e, and right on 0fe8e1a8. |
| Miss a night unnoticed | Sixteen hosts: a dead agent, also behind another backup of the dataset, a wrong clock, placement, a fence or a retired name. Sources that vanish, a hook without output, a revocation, a pause. | Fourteen were reported, at a keeper and at another site. Two had an older `expect`, which goes before a job's schedule. The manual now says so. |
| The same through an upgrade from 0.5 | Agents began under 0.5, and six nodes were upgraded in turn. The upgraded site was then stopped. | Jobs ran once one site was upgraded, and saved at the site of 0.5 too. That site knows no schedule, so only the other reported a dead agent within seconds. None of 63 backups by 0.5 failed. |
| Stop a night at twelve nodes | Six hosts backed up while a disk was erased, and then while three nodes were dead. The site was then cut off, and a fourth node wiped. | None of 212 backups failed. The slowest took 5.8 s after the lost disk and 5.7 s with three down, against 1.2 s. Of 69 that the site confirmed with three down, the twelve that were tried restored. It held about 150 MB, so repair was quick. |

## The records

Both programs ran four sites of three nodes on shaped links, with their folders in memory. A power cut shuts down the nodes' file systems without another write.

```sh
meshvault-lab drill --seed 690031 --sites 4 --nodes 3 --disks 2 --hosts 1 --faults all \
    --with policy,agents,placement,images,locks,buckets,archives,failures,power-cut,power-cut-site,write-apart
```

The recorder has files, streams, locks, quotas and buckets. It destroys no site, and each of its kills is a power cut on ext4 or XFS.

| Run | Program | Load | Backups | Restores | Faults | Violations |
|---|---|---|---|---|---|---|
| Drill, 690001, with `churn` and two hosts | 4ebd78ff | Ended after 41 s | 171 | 16 | 5 | 8 for [objects that came back](bugs/mixed-sites-bring-objects-back.md), and 2 that were the drill's own errors |
| Drill, 690030 | 4ebd78ff | 1 min | 80 | 179 | 6 | 1 slow `gc` |
| Recorder, 690030 | 4ebd78ff | 1 min | 106 | 130 | 10 | None |
| Drill, 690030, beside the scripts | 4ff692a5 | I stopped it after 4 min | 181 | 11 | 15 | 6 slow `gc`, 4 S3 reads without a reply |
| Drill, 690031 | def8075d | Ended after 2 min | 181 | 22 | 8 | 1 late rebuild, which ended it. 1 slow `gc`, and 6 S3 reads that had no reply in time or by that end |
| **Drill, 690031,** with `--settle 6m` so that a late rebuild would not end it | 0950ab37 | I stopped it after 19 min | 1,151 | 101 | 31 | 26 slow `gc`, 5 S3 reads without a reply, 3 that my stop broke off. A rebuild took 254 s, which the usual limit would count too. |
| **Recorder, 690031** | def8075d | I stopped it after 23 min | 1,951 | 947 | 141, and 34 cuts | See below |

I stopped the last two for lack of time, so they say nothing of the sites' final agreement, the last restores or the return of space. They shared six busy cores.
The drill made few faults: `rot-site` waited five minutes for the rebuild, and `write-apart` read restore points for six.

The recorder cut the power of a whole site 28 times, and sent 56,869 requests to S3. Its checker raised these flags:

| Flags | What | Why |
|---|---|---|
| 56 | Listings showed deleted objects again. | All are in the one bucket that two sites write and that is not shared. They follow [the rule for clashes](../docs/buckets.md#merges-and-clashes), which the checker does not know. See [the trace](#two-findings-traced). |
| 34 | A write got 503 `SlowDown`. | Another request had changed the same object. That is a stated limit. |
| 1 | A host passed its quota by one backup. | The checker puts it down to a stated limit. |
| 138 | A node or site did not answer. | They are at sites whose faults were still under way at the stop. A fault is written only when it ends, and earlier such flags went once it was. |

It also compares the buckets' final states, which this record lacks.

- **The objects came back with one release alone.** That bug had been put down to a mix of two, and c9c3891b has since fixed it.
- **The drill had two errors,** which showed only with `placement` beside `images` or `failures`. It counted `--recent` by dataset, and not by job. And a reader went on serving a surplus disk while the drill waited for that to go. Both are mended in def8075d, which another model has read.
- **Two more runs of the recorder ended at once,** since it mounted a dead file system again that another namespace still held. It now mounts a copy.

### Two findings traced

A second model that wrote none of the code traced these in the histories. Neither is a bug of the product.

- **The 56 flags are six objects.** A script looked for the clash that the rule needs: both sites put one key, neither had shown the other's put, and a site on the side of the later put still showed the object. It found one for every flag.
  A history does not say which states were merged, so this shows that the rule could apply, and not that it did. The shared buckets, where the rule is off, had no such flag.
  Two of the objects had been overwritten before their key was deleted, so an older object came back. One listing had deletes of both sides undone, which fits a side whose writes arrive in steps, each with its own winner.
- **Another drill with seed 690001 broke `placed`:** a site that is no keeper listed two snapshots of a dataset, with `--recent 1`. They were its own newest of two jobs, which is right. That is the drill's first error above, and the checker of def8075d finds no violation in the same history.

### Can the checkers fail?

Errors were planted in copies of the records of one minute. The drill's checker caught seven of eight. It missed reports that were silent about stopped agents, since **one wrong clock turns `due` off for the rest of a run.** So a drill that is to judge agents needs `--without skew`.
The recorder's checker caught 21 of 23. It missed a held snapshot that was forgotten, and a key that crossed out of order. That record had no refused `forget` for the first edit to change.

## The record of the final code

Both programs ran again on eb137000, with seed 690047, for a planned 30 minutes. The drill had eleven cores and the recorder five. The second model judged both histories.

### The drill

It had the options above without `write-apart`, and `--settle 4m --without skew --duration 30m`.

**It failed after 14 minutes, through an error of its own, and reached none of its last checks.** It made 2,785 backups, 246 restores and 76 faults of 20 kinds. Four of those destroyed a site, and seven cut power.
Its load ran for only seven of those minutes, since it spent the rest in two waits for the sites to agree.

Its one violation, of `placed`, ended it: a site that was no keeper still listed a disk's snapshot after four minutes. The drill's reader goes on while the drill waits, and picks among what a site lists.
So it served that snapshot 17 times, at least eleven of them from that site, and killed the server each time. The product keeps a copy that is served, and a killed server's pin lasts for 30 s. A site tries to drop such a copy once a minute.
The first wait took 205 s for the same snapshot at two other sites, so the usual limit of two minutes would have ended the drill there. def8075d had mended only one way in which the reader holds up that wait.

No other rule was broken, no request took over a minute, and no node crashed. The slowest backup with a node out took 5.5 s, and the slowest return of a destroyed site 79 s.

Two shorter drills then ran those two loads apart, with nothing else changed but the seed and the duration, on 13 cores each. **Both passed, with all their last checks,** up to the return of space.

| Seed | Left out | Load | Backups | Restores | Faults | Violations |
|---|---|---|---|---|---|---|
| 690051 | `images` | 8 min | 3,823 | 1,108 | 110 | None |
| 690052 | `placement` | 8 min | 4,594 | 1,196 | 107 | None |

They allowed a site four minutes to heal, twice the usual limit. Their histories were not kept, so I don't know whether each heal met the usual one. None of the three drills tested `bucket-apart`.

### The recorder

**It ran for its 30 minutes and reached its last checks, with no lost data and no wrong bytes.** It made 3,475 backups and 1,786 restores, and sent 110,168 requests to S3. It had 226 faults of nodes, of which 45 cut a whole site's power, and 41 cuts of links.

In the end the four sites agreed. `latest` restored for every host but one, all of whose snapshots the load had forgotten. Each site was then cut off, passed `check --read-data`, and restored a random 15% of what it listed. Each read all current objects of the eight buckets, and opened their 1,696 restore points, which had every confirmed put that the buckets no longer showed.
The run was set to leave out the return of space after everything is forgotten, and the last checks of its other buckets.

Its checker does not pass the record. It raised 140 flags:

| Flags | What | Why |
|---|---|---|
| 75 | Listings of the bucket that is not shared showed deleted objects again. | The script above finds the clash for each. |
| 26 | The same, for four objects | By hand: each follows a merge that had written an object again, and that copy then counted as a put. So it lost a key to a client's put and made a new winner, or it outlived a delete that had not seen it. |
| 1 | A site showed an object five seconds after it had confirmed its delete. The other site, which won a key, had not shown it in the state that was merged. | **This goes beyond the manual's rule, and is a known issue.** A merge catches up with its site's writes in a second round. That round takes the merged state as the winner, with the site's own objects (`internal/buckets/across/merge.go`). I read that from the history and the code, and have no test for it. |
| 36 | A write got 503 `SlowDown`. | A stated limit, as above |
| 1 | A host passed its quota by one backup. | It moved between sites that had not yet heard of its last backups, which is a stated limit. |
| 1 | `backup --wait-for all` exited 1. | The load had forgotten its snapshot during the wait, so that is right. |

Three of the objects that came back were still there in the end.
