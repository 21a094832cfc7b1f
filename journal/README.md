# Journal

One entry for each design decision: the problem, the options with their measurements, and the wrong guesses. Figures
are from the time of the decision; the current ones are in [the manual](../docs/). Halvard is the made-up firm that
the design is sized for: four sites, 12,000 hosts and 180 TB of unique data.

| Entry | About |
|---|---|
| [main-job](main-job.md) | The main job, its number, the size to design for, and the baseline |
| [prior-work](prior-work.md) | How others negotiate chunks and collect across sites |
| [growing-formats](growing-formats.md) | Records and manifests that grow by optional fields, partial edits, and key lists |
| [growing-messages](growing-messages.md) | Which unknown fields a node may skip |
| [rolling-upgrades](rolling-upgrades.md) | How a format comes on, and how a node stops |
| [catalog-split](catalog-split.md) | The catalog as several packages |
| [store-and-catalog-parts](store-and-catalog-parts.md) | Splitting the two largest types, and making the conclusive read a type |
| [thin-commands](thin-commands.md) | Which decisions left the command line |
| [bugs](bugs/README.md) | What the bugs taught, and an archive with one file for each |
| **On a host** | |
| [chunker](chunker.md) | Where to cut files, and how large |
| [manifest-shape](manifest-shape.md) | The shape of a snapshot's tree |
| [host-cache](host-cache.md) | What a host remembers, and what a backup costs it |
| [restore-pipeline](restore-pipeline.md) | Restoring quickly, with no file that only looks whole |
| [restore-speed](restore-speed.md) | Reading ahead at a restore's own rate, and whole blocks of small files |
| [aged-restores](aged-restores.md) | Where the seeks go when many hosts restore from an old store |
| [host-faults](host-faults.md) | What a host does when the input is not what it seems |
| [live-source](live-source.md) | Files that move, change or cannot be read |
| [second-look](second-look.md) | What a backup keeps and adds when files move under it |
| [contested-names](contested-names.md) | Which of two files gets a name that both have had during a backup |
| [reads-before-deletions](reads-before-deletions.md) | Telling a deleted file from one that has moved to another disk |
| [disks-in-use](disks-in-use.md) | One check before any write to a disk |
| [durable-restores](durable-restores.md) | A restore that survives a power cut, without a sync for each file |
| [what-delete-may-delete](what-delete-may-delete.md) | Which mounted disks `--delete` may enter |
| [small-files](small-files.md) | The host's share of a night of small files |
| [ingest](ingest.md) | From a host's start to its commit |
| [distant-hosts](distant-hosts.md) | Hosts across a WAN |
| [changed-blocks](changed-blocks.md) | Backing up a disk from its dirty bitmaps |
| [random-reads](random-reads.md) | Serving a saved disk, and checking a read with no state |
| [displaced-files](displaced-files.md) | Never dropping a file that was read |
| [proof-of-idleness](proof-of-idleness.md) | A lease from the kernel before a disk is replaced |
| [bitmaps-for-one-run](bitmaps-for-one-run.md) | Trusting a bitmap for one run of QEMU |
| [after-at-a-terminal](after-at-a-terminal.md) | A session and a terminal for the `after` script |
| [dead-runs](dead-runs.md) | Ending the hooks of a run that has died |
| [clones](clones.md) | Telling a host from its clones |
| [latest-of-many](latest-of-many.md) | What `latest` means among several hosts or datasets |
| [three-answers](three-answers.md) | One selection of snapshots, which may answer that it can't tell |
| [deleted-sources](deleted-sources.md) | Telling a deleted source from another job's |
| [restore-from-all-sites](restore-from-all-sites.md) | A restore across the WAN reads from all sites |
| [restore-reuse](restore-reuse.md) | A restore fetches a chunk once |
| **Inside a site** | |
| [site-layout](site-layout.md) | Packs, shards and repair |
| [spindles](spindles.md) | The roofline of cold disks, and how packs get full |
| [volumes](volumes.md) | Volumes, flash and a spindle's queue |
| [cold-reads](cold-reads.md) | Cold restores and cold nights |
| [exact-reads](exact-reads.md) | When a spindle reads exactly, and the last walks of unchanged trees |
| [absent-disks](absent-disks.md) | What seems lost may only be away |
| [whole-state](whole-state.md) | How a node proves its state whole |
| [current-state](current-state.md) | When a node may speak for its site |
| [confirming](confirming.md) | One function that confirms every write |
| [room](room.md) | A site's room is what it can place safely |
| [fencing](fencing.md) | Decisions that come late |
| [rebuild](rebuild.md) | Rebuilding a lost node from all the others, and what linear can mean |
| [rebuild-on-spindles](rebuild-on-spindles.md) | Stretches of packs, shared syncs and pacing by load |
| [beside-a-rebuild](beside-a-rebuild.md) | What backups wait for during a rebuild |
| [spindle-time](spindle-time.md) | Where a spindle's time goes in a rebuild |
| [third-parity](third-parity.md) | Two nodes down: a third parity shard, local codes, or another site |
| [state-on-disks](state-on-disks.md) | Why nodes copy the site's state to their disks, and what that costs |
| [settling-by-pack](settling-by-pack.md) | Confirming a write only when each of its packs could come back from the disks |
| [patches](patches.md) | Storing a delta without a chain, and keeping its bases alive |
| [inherited-damage](inherited-damage.md) | Keeping rot out of the next snapshot without reading the store |
| [rot](rot.md) | A commit checks only the old data that no other site has |
| [index](index.md) | An index that is derived and unsynced, yet can say "absent" |
| [incomplete-index](incomplete-index.md) | Taking backups while a part of the index is away |
| [index-copies](index-copies.md) | Refilling the index from a surviving copy |
| [restarts](restarts.md) | Why every run of a node is a new Raft member |
| [cold-start-model](cold-start-model.md) | Every short history against the cold start, and the loss that it found |
| [grey-failures](grey-failures.md) | One rule for nodes that half work |
| [admission](admission.md) | Letting 3,000 hosts in at once |
| [slow-callers](slow-callers.md) | Why a slow or frozen host holds nothing that others wait for |
| [receipts](receipts.md) | Checking a commit's receipts in bounded memory |
| [collection](collection.md) | Marks that fit, and a walk that can stop anywhere |
| [steady-collection](steady-collection.md) | A stored queue, a mark in disk order, and garbage against copying |
| [unsettled](unsettled.md) | What a site does while its disks take nothing |
| [slow-collections](slow-collections.md) | Why `gc` was slow under faults, and the waits that went |
| [late-snapshots](late-snapshots.md) | How a sweep keeps what later snapshots need, and still ends |
| [collection-goes-on](collection-goes-on.md) | Collecting beside open backups, and without nodes that are down or lag |
| [upkeep](upkeep.md) | Upkeep on a site that is never quiet |
| [work-follows-change](work-follows-change.md) | Work that follows the change, not the store |
| [small-calls](small-calls.md) | Small calls cost more than their work |
| [raft-messages](raft-messages.md) | Raft's messages were half of all calls |
| [log-truncation](log-truncation.md) | Why a leader keeps its log for a follower that is catching up |
| [node-memory](node-memory.md) | One budget for a node's memory |
| [restart-time](restart-time.md) | From a power cut to the first commit |
| [small-packs](small-packs.md) | Merging packs after the night, which is no longer needed, and a table of 12 million |
| [inherited-writes](inherited-writes.md) | Syncing what a killed process has left |
| [confirm-what-is-recorded](confirm-what-is-recorded.md) | `disk add` waits for its move, and deletes have a reserve |
| [late-requests](late-requests.md) | A request says what it had seen |
| [held-up-writes](held-up-writes.md) | Telling an S3 write that the network has held up from a new one |
| [lost-disk](lost-disk.md) | Claims that name the nodes on which they do not rely |
| [hot-bases](hot-bases.md) | Storing hot chunks whole once, and what a night of them costs the spindles |
| [moving-shards](moving-shards.md) | A move copies its shard, and lost packs are left unread |
| [three-down](three-down.md) | Where hosts go with three nodes or a rack down, and what is repaired first |
| [bulk-work](bulk-work.md) | Small, paced entries for bulk work, which commits pass |
| [collecting-behind-a-backlog](collecting-behind-a-backlog.md) | Manifests ahead of their data, against lists of what a commit reuses |
| [weighing-in-ranges](weighing-in-ranges.md) | One pass over the index, and no cap on a collection |
| [seeks-or-bytes](seeks-or-bytes.md) | The floor of first edits, and whole chunks in place of deltas |
| [rebuild-limit](rebuild-limit.md) | A rebuild's limit on twelve spindles |
| [failed-nodes-and-clients](failed-nodes-and-clients.md) | How S3 clients, hosts and agents get past a failed node or a silent site |
| **Between sites** | |
| [catalog](catalog.md) | The sites' logs, their order, and how they are shortened |
| [negotiation](negotiation.md) | How a site finds out what it lacks |
| [offers](offers.md) | Sending chunks before the backup has committed |
| [bases](bases.md) | What each way of finding a delta's base earns |
| [delta-search](delta-search.md) | The search for deltas, and which short matches it follows |
| [real-kinds](real-kinds.md) | WAN bytes of real data, kind by kind, and the limit of each missed row |
| [deflate](deflate.md) | Seeing through gzip |
| [coders](coders.md) | Spending processors on the wire |
| [spare-processors](spare-processors.md) | Savings follow the links' queue |
| [lz4-and-zstd](lz4-and-zstd.md) | Opening LZ4, and why zstd first stayed closed |
| [at-rest](at-rest.md) | Which versions to store whole |
| [scheduling](scheduling.md) | Which segment goes over which link |
| [long-nights](long-nights.md) | Replication for long nights and backlogs |
| [transport](transport.md) | Filling a long link quickly, and finishing it cleanly |
| [full-links](full-links.md) | Keeping the far links full, and each rule's gain on real nodes |
| [push](push.md) | Sending a segment before it is asked for |
| [wire](wire.md) | What a replicated byte costs |
| [changing-links](changing-links.md) | Links that change, and links that are shared |
| [rebuilding-site](rebuilding-site.md) | A site that has lost its history |
| [lineage](lineage.md) | Which machines are the site, and whether it is new |
| [counting-on-copies](counting-on-copies.md) | When a site counts on another's copy |
| [safe-to-wipe](safe-to-wipe.md) | One answer to whether a node or site has an only copy |
| [forked-logs](forked-logs.md) | A catalog log for each leader |
| [cross-site-expiry](cross-site-expiry.md) | Freeing a snapshot with no timer |
| [retention](retention.md) | Retention under wrong clocks |
| [reopened-verdicts](reopened-verdicts.md) | Judging a snapshot again when its neighbours arrive late |
| [retention-floor](retention-floor.md) | A floor that no later backup can lower |
| [locks](locks.md) | When a lock ends, and why no record ends it |
| [detector](detector.md) | One detector after the commit, against the old heuristics |
| [imported-history](imported-history.md) | Where imported history goes in a dataset |
| [policy-locks](policy-locks.md) | Which backups a locking policy covers |
| [tonights-share](tonights-share.md) | What a backlog is, and how a sender finds half of a shared link |
| [savings-from-the-start](savings-from-the-start.md) | Savings from a night's first second |
| [settling-at-once](settling-at-once.md) | Both sites move a backup to their disks at once |
| [night-constants](night-constants.md) | Every time and count on the night's path, at Halvard's size |
| [opening](opening.md) | Long files on all nodes, zstd by the real encoder, and streams within containers |
| [pending-window](pending-window.md) | A leader holds a window of the backlog |
| [aged-catalog](aged-catalog.md) | Thousands of elections, a mass expiry's pace, and the report during a return |
| [bases-by-content](bases-by-content.md) | Samples of chunks, and old versions of renamed compressed files |
| [catching-up](catching-up.md) | What limits a returning site's reading of missed records |
| [reading-a-backlog](reading-a-backlog.md) | A pipeline for missed records, and links that keep abreast |
| [tonight-first](tonight-first.md) | Holding missed snapshots, and keeping them out of tonight's queues |
| [batches-of-snapshots](batches-of-snapshots.md) | Planning, checking and listing many small snapshots at once |
| [first-slow-night](first-slow-night.md) | The blind first second on links that have slowed, and whole fleets of compressed data |
| [cheaper-records](cheaper-records.md) | Hand-written codecs, reading ahead, and the night of a return |
| [placement](placement.md) | Which site fetches, keeps and drops what, and the race behind each rule |
| [fences](fences.md) | Each way that a name or content could leave a fence |
| [placement-dry-run](placement-dry-run.md) | The catalog alone against a sample of manifests |
| **Operating** | |
| [credentials](credentials.md) | Credentials that work at a site that is cut off |
| [morning-check](morning-check.md) | One survey of all hosts, and a sign-in with no passwords |
| [figures](figures.md) | Status, the report and usage follow the catalog without scanning it |
| [progress](progress.md) | One estimator of the night's end, and how far it missed |
| [failed-backups](failed-backups.md) | Where a failure is kept, and what ends it |
| [fair-shares](fair-shares.md) | Counting what a host adds, and refusing fairly |
| [seeding](seeding.md) | Shipping disks |
| [archives](archives.md) | Archives, and reading a site's disks with no node |
| [one-release-back](one-release-back.md) | A release runs beside the one before it |
| [central-jobs](central-jobs.md) | Polls without heartbeats, revisions against sites that are behind, and where runs are kept |
| [age-limits](age-limits.md) | Age limits and retired hosts, as an expiry with no successor |
| [scopes](scopes.md) | A scope in the certificate, and the token for revoked hosts |
| [declared-calls](declared-calls.md) | A call is closed until it says what it changes and who may make it |
| [fleet-search](fleet-search.md) | The same finder, run at the nodes |
| [evidence](evidence.md) | Nights that were met, logs of refusals and expiries, and holds on hosts |
| **Buckets** | |
| [s3-protocol](s3-protocol.md) | The S3 protocol layer, and what real clients made of it |
| [s3-door](s3-door.md) | How S3 shares the port, and its certificates, keys and quotas |
| [objects](objects.md) | Objects in the pipeline of snapshots, their delta bases, and buckets beside MinIO |
| [bucket-journal](bucket-journal.md) | Who decides a write, when a lock ends, and what small PUTs cost |
| [s3-admission](s3-admission.md) | One admission for S3 and for calls |
| [bucket-quota](bucket-quota.md) | What a quota counts of a bucket |
| [bucket-steps](bucket-steps.md) | Fetching a bucket's backlog in steps |
| [recent-points](recent-points.md) | Emptying looks only at a bucket's newest restore points |
| [bucket-rescue](bucket-rescue.md) | Keeping the objects that had crossed when their site was lost |
| [bucket-trees](bucket-trees.md) | A bucket is one tree, and sites merge whole states |
| [lost-objects](lost-objects.md) | A bucket with an object that is lost at every site |
| [bucket-drill](bucket-drill.md) | How the drill checks buckets, and what it found |
| [bucket-speed](bucket-speed.md) | Logs during a full night, and large objects beside MinIO |
| [clash-winners](clash-winners.md) | A clash keeps what the winning index names |
| [turns-of-one-key](turns-of-one-key.md) | The writers of one key take turns |
| [moving-buckets](moving-buckets.md) | How a bucket changes keepers |
| **Measuring and checking** | |
| [where-the-time-goes](where-the-time-goes.md) | Where the time of the real night goes, and what stands in the way |
| [real-night](real-night.md) | A benchmark of the real night |
| [packed-data](packed-data.md) | A fleet of compressed and renamed data |
| [four-writing-sites](four-writing-sites.md) | A benchmark of four writing sites through a cut |
| [lab](lab.md) | A lab whose ratios can be believed |
| [sixty-nights](sixty-nights.md) | A lab that plays many nights, and the slowdown that one night hid |
| [virtual-time](virtual-time.md) | Raft's tests on virtual time, and CI's steps side by side |
| [night-cpu](night-cpu.md) | Why the night is bound by CPU on one machine |
| [night-costs](night-costs.md) | What the copies of the state, the detector and the usage book cost a night |
| [last-snapshot](last-snapshot.md) | What a night's last snapshot waits for |
| [earlier-figures](earlier-figures.md) | The figures of earlier builds |
| [figures-of-0.4](figures-of-0.4.md) | The figures of release 0.4 |
| [fixed-costs](fixed-costs.md) | What a small snapshot costs |
| [scale](scale.md) | Halvard's counts of hosts, chunks and snapshots |
| [earlier-scale](earlier-scale.md) | The earlier runs at scale |
| [store-life](store-life.md) | A store's life with tiny chunks, and what the full counts would cost |
| [full-counts](full-counts.md) | Two runs at Halvard's counts, and what broke |
| [falling-behind](falling-behind.md) | Four faults that only 50 million names on four cores showed |
| [separate-machines](separate-machines.md) | Halvard's nights, and growth, on separate machines |
| [return-at-full-counts](return-at-full-counts.md) | A return after twelve nights, to its end, on 31 machines |
| [nights-beside-0.6](nights-beside-0.6.md) | Whether the fixes have slowed the nights |
| [four-sites-apart](four-sites-apart.md) | Four writing sites through a cut, on 48 machines |
| [aged-store](aged-store.md) | A store of 2.7 billion chunks that is written offline, and its collections |
| [simulation](simulation.md) | A simulation that runs the real program |
| [checker](checker.md) | Judging a history without a model of the system |
| [excuses](excuses.md) | What the checkers still excuse, and why |
| [limits](limits.md) | Where the manual promises less than was required, and why |
| [caveats](caveats.md) | Which of the manual's caveats stay, and why |
| [changed-tests](changed-tests.md) | Tests that changed with the fixes, judged by someone else |
| [drill-findings](drill-findings.md) | What the drill found |
| [replication-review](replication-review.md) | What a second reading of the gate and of replication found |
| [long-drill](long-drill.md) | What only a long drill finds |
| [core-recording](core-recording.md) | Hosts and S3 clients recorded under faults, on sites of three to nine nodes |
| [storage-review](storage-review.md) | What a second reading of patches, buffers and upgrades found |
| [design-review](design-review.md) | What reading the whole product found, and what the tools did not |
| [final-check](final-check.md) | An earlier release's last check of the promises |
| [last-check](last-check.md) | The last check of 0.6: what is promised, and what was found |
| [fewer-mechanisms](fewer-mechanisms.md) | Four mechanisms that were to go, and the lines that 0.6 adds and deletes |
