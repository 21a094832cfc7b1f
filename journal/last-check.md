# The last check of 0.6

A model that wrote none of the code checked the product from outside on 2027-01-10, and changed none of it. It had six cores of a machine whose load was 150 to 340.
It listed what the brief and the manual promise, ran the scripts of all earlier bugs, tried to break the newest work, and recorded a mesh under faults.

**It found one loss and one wrong exit code, which are fixed, and one cost that is open.** Its two long records show no lost data or wrong bytes, but **neither passed, lasted 30 minutes or reached its last checks.**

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
| 56 | Listings showed deleted objects again. | All are in the one bucket that two sites write and that is not shared. That fits [the rule for clashes](../docs/buckets.md#merges-and-clashes), which the checker does not know. I did not trace them. |
| 34 | A write got 503 `SlowDown`. | Another request had changed the same object. That is a stated limit. |
| 1 | A host passed its quota by one backup. | The checker puts it down to a stated limit. |
| 138 | A node or site did not answer. | They are at sites whose faults were still under way at the stop. A fault is written only when it ends, and earlier such flags went once it was. |

It also compares the buckets' final states, which this record lacks.

- **The objects came back with one release alone.** That bug had been put down to a mix of two, and c9c3891b has since fixed it.
- **The drill had two errors,** which showed only with `placement` beside `images` or `failures`. It counted `--recent` by dataset, and not by job. And a reader went on serving a surplus disk while the drill waited for that to go. Both are mended in def8075d, which another model has read.
- **Two more runs of the recorder ended at once,** since it mounted a dead file system again that another namespace still held. It now mounts a copy.

### Can the checkers fail?

Errors were planted in copies of the records of one minute. The drill's checker caught seven of eight. It missed reports that were silent about stopped agents, since **one wrong clock turns `due` off for the rest of a run.** So a drill that is to judge agents needs `--without skew`.
The recorder's checker caught 21 of 23. It missed a held snapshot that was forgotten, and a key that crossed out of order. That record had no refused `forget` for the first edit to change.
