# Which machines are the site

## The problem

A rebuilt site keeps its name and its key, so its old machines can still sign for it. They were told from the new ones by their addresses: in the catalog by which share of the rebuild's addresses was up, and inside a site by checksums of names and addresses. Each new case added a clause.

DNS names that move give both sets the same addresses. In [one run](bugs/running-old-machines-behind-moved-names.md) the other site then copied none of three new backups, and called all three lost. In [another](bugs/status-omits-old-machines-behind-moved-names.md) the old machines waited with the only copy, and nothing said so.

## The rule

Three recorded facts decide. The *number* of a rebuild comes from the kit, and is in `node.toml`. The *lineage* is drawn when a site forms on empty disks. Each data folder has a disk ID.

- **Between sites** (`catalog.Succession`), the highest number is the site. A set has the highest number of any of its members, and stores it. With equal numbers, a set that starts records its lineage, and which start of another lineage it replaces. A set that finds its own start there stands down, until it gets a higher number.
- **Inside a site** (`consensus.Config.disowns`), a node with a lower number is old if its data is of another lineage, or if the rebuild wrote a folder for its name and it is not the member's disk.
- **On a link**, each ping says whether the machine has stood down. A link to the site passes over those that have, and a link to old machines over those that have not.

Addresses only say where to call. One comparison is left in `serveJoin`, for a node whose name is at another address and whose rebuild has no number. It can only make a node keep its data.

## Options

| Option | Outcome |
|---|---|
| Incarnations: a new key and certificates for each rebuild, and the old one retired | Not built. Members, claims and releases are keyed by the site's name, so each table and all issued credentials would need a migration. A site that is wiped and restarted from the same folders would still need another rule. |
| Another lineage always stands down for the newer one | Not built. Data folders that were only not mounted come back as the older lineage, and the site would then refuse backups with no other machines left. Hence "the last to start". |
| Lineage without the number | Not built. It misses a rebuild that keeps some disks. |
| The catalog's rule, and a new link when a site's machines change | Built, in "Tell a site's old machines from its new ones by what is recorded". No backup was called lost any more, but still 0 of 3 were copied. |
| The same, and the flag in the ping | 3 of 3, in both runs. |

**Wrong guesses.** I expected a new connection to reach the new machines. A resolver caches, for five seconds in Go, so the new link went to the old ones and stayed. I then checked the flag only on links to a site. Rehearsing the manual's hand-over showed the mirror image: the link to the old machines was made while their names still led to the new ones, and nothing was copied in 60 s. The new link on a change of machines stays, since a link has several connections and only one is pinged.

**Costs.** A node that a rebuild names can't form the site with its earlier folder, even at the same address. A site that is put back wholly on folders from before a rebuild stands down, as old machines would, until `kit rebuild-site` is run again. If two sets run on the same folders and both restart while apart, either may win. No data is given up in any of these.

## A new site, or a wiped one

The two [look the same](bugs/wiped-site-passes-for-new.md). A file in the node's folder used to settle it, with guards for its age, for refused connections, for other versions and for what a client remembered. All that is gone. An empty founder is rebuilding until it has heard from all the others, or has another's whole catalog with no past of its own in it, or an operator runs `site is-new`.

Two empty sites that meet do not vouch for each other, since a third may have everything. A first site that starts alone needs one command. A site that knows of no other waits four seconds for a call, new or not.

## Shards that no catalog explains

If every site lost its data folders, all were healthy with no snapshots. A disk's folder of shards is named after its lineage, and the catalog now records each lineage. So a site that holds shards of an unrecorded one knows that a history is missing. Calling any old shards a problem was not an option: a site that is rebuilt on its old disks must become healthy.

Earlier releases recorded no lineage, so a catalog that goes back to one is marked, and counts as explaining all.

## Healthy without the newest snapshot

The script for [this bug](bugs/rebuilt-site-healthy-without-newest.md) failed again on a busy machine. I added a timeline and ran it on the unchanged program.

| Load | Failed |
|---|---|
| Five copies on two cores | 1 of 10 |
| Six copies on one core | 6 of 6 |

In all seven, the rebuild had ended before the missing backups *began*, by 1.3 s or more. The script makes each backup while it expects the last to be on its way, and never checks that the site is still rebuilding. Under load a backup took longer than the fetch. In the first failure, two snapshots arrived half a second apart. The site then lagged like any whole site. So the script is at fault.

The timelines showed a real gap beside it: twice the site turned healthy under a second before a backup was confirmed, and a record can be that long on a full link. A site now asks the members in contact for their newest records before it ends a rebuild. `TestARebuildDoesNotEndWhileARecordIsOnItsWay` fails without that.

## An independent test

A model that wrote none of the code ran the manual's disasters on real processes, beside the third release. It found four faults.

| Steps | What happened | Now |
|---|---|---|
| Of three sites, a and b have run. Stop b, wipe a, and start c for the first time, with `site is-new`. | a found no past of its own in c's catalog, and was healthy with no snapshots. The third release waited for b. | A site is never taken for new if its note of the last run, or a rebuild's number, shows that it has run. With untouched copies of its first folders it still is. |
| Lose all flash at two sites, and the disks of one. Or rebuild a site that took a backup while cut off. | `site lost` said "No snapshot is lost." | It asks every site for unexplained shards. Nobody can know of the second loss, so it says "No known snapshot is lost", and why. |
| Ask for `status` with the addresses of both sets, as the kit's profile has them. | The old machines answered 10 times of 18. | The site answers, and `--old-machines` asks the others. An old machine without a leader may not know that it is old, so it can still answer either. |
| Run `site is-new` the moment that a site answers. | Once it exited 0 and did nothing, since the catalog had yet to start. | It starts the catalog first. |

These held: two replacements after an unused rebuild, a replacement from an older kit, data folders that turn up after a new start, an older copy of them after a wipe, a hand-over across an upgrade, and a wiped site whose peer awaits its upgrade.

**The four seconds stay.** No fact tells a new sole site from a wiped one that got copies of its first folders, after a second site was added. In one run of that, the third release said healthy with no snapshots, and this one did not.

**So does the standing down** of a site that runs on folders from before its rebuild. Its data looks like that of old machines behind moved names. `kit rebuild-site` brought it back with its snapshot.

**The script did race.** In 4 of 4 failing runs the rebuild had ended before the missing backup began. But a correction that slowed the link during each backup also passed the second release, which has the bug, in 2 of 2 runs. One with a steady slow link, which gives up if the rebuild ends too soon, fails that release in 3 of 3.

| Changed test | Verdict |
|---|---|
| `TestMachinesAreSupersededUnless…`, `TestWhichNodesARebuildLeavesBehind` | They tested addresses. Their successors demand the answer whatever the addresses are. |
| `TestARebuiltNodeWithDataJoinsNoSite…` | Its three cases are rows of the last. |
| `TestAReplacementJoinsTheSite…` | Its successor replaced one node, and the bug needs two. Tightened. |
| `TestANewSiteIsHealthyBefore…`, `TestAWipedSiteIsNotNewForHaving…`, `TestAWipedSiteThatIsCutOff…` | As strict about the new rule. None had the first fault above. |
| `TestASiteThatOnlyAssumes…` | Its successor took any higher exit code. Tightened. |
| `TestASiteIsNotTheFirstIf…` | Its guard is gone, since no silence makes a founder new. |
| `TestALinkLeavesANode…` | Only its set-up waits longer. |
