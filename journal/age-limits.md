# Age limits and retired hosts

## The problem

No rule ever ended a job's last snapshots. In a trial as an administrator, a host that had stopped in 2023 kept 32 snapshots under `--keep-within 90d`, and a job whose paths had changed kept 30 from 2018. "HR data goes after 90 days" could not be said.

That was by design. A policy lets a snapshot give way only to a descendant that it keeps, so no policy, clock or stolen profile can empty a dataset. An age limit is the first rule that may, so the question was how to add it without a second way to expire.

## How a snapshot ends

These were compared on paper, against the catalog's code. Only the last was built.

| Option | Why not |
|---|---|
| The leader calls `forget` | Nothing judges a `forget` again. A site that lengthened the limit during a cut would release the snapshot all the same. The floor would also keep it in the trash for a year, even when the kit had set the limit. The test of the trash period fails for exactly that reason if the expiry loses its mark. |
| The snapshot is its own successor | No new key is needed, but every walk along successors (release, rescue, orphans, short cuts) would need a case for the loop. |
| **An expiry with no successor, marked `Aged`** | Release and rescue treat it as a `forget`, which they know. The mark only adds the row that policies' expiries have, so the existing doubts cover it. That is one new branch in `applyExpire`. |

If an operator forgets a snapshot while a limit ends it elsewhere, the operator's word stands in either order of arrival.

## Without the kit

The first idea was to end the snapshot anyway, and let the trash keep what the floor needs. But that lasts a year at most, and hides the floor's snapshots from `restore --before`.

Instead, a limit without the kit only takes away the `--keep` rules' reasons. The snapshot must still find a successor, and the floor then runs as ever. So a profile alone can write no record that it could not write before. The price is that a stopped job keeps its floor for ever (7 of 100 nights in the test), since the floor's clock stops with the job. The dry run says so for each snapshot.

One hole showed while writing the rule that the longer limit counts. With a limit of 30 days from the kit on all hosts, and one of seven years on some, a stolen profile could remove the longer one, and the kit's would do the rest. So a change that uncovers a dataset for a shorter limit of the kit takes the kit too. Patterns can't be compared (`hr-*` and `db-*` "may overlap"), so that goes by the datasets that exist. That check at first compared only policies with policies. A model that wrote none of the code then emptied a host by removing the policy that held back the kit's retirement, so it now covers a policy over a retirement, and the reverse. The same finder then removed the policy at a cut-off site, which had not heard of the retirement. No check at the time of the command can see that, so whatever the kit has set now takes the kit to change. That left a longer limit which was set without the kit. These were weighed for it:

| Option | Result |
|---|---|
| Lifting any limit takes the kit | Not built. An administrator could then not undo a limit that they had set by mistake, which only keeps data. |
| The kit sets anew each longer limit that it knows, so that a lift made apart becomes a dispute | Not built. It writes a record for each of thousands of retirements, and misses a longer limit that was set apart. |
| **A lift without the kit leaves a note of the old limit** | Chosen. The note and each limit of the kit say which of the others they had heard of. Where neither had, the kit's limit is *stalled* in the datasets of both, as a disputed policy is, and `status` says so. |

The note follows the lift in one entry of the site's log. Ahead of it, the kit could hear of the note and still see the old limit. A note is never removed, which costs one row for each lift.

## Time

An age is the lesser of two: by the dates, and by the site's running time since the snapshot arrived. An import therefore counts from its import. Anything else would let one wrong date destroy data.

The running time moves once a minute. That is nothing to 90 days, but a drill with a limit of seconds would look broken, so a plan that has limits asks the leader for a tick first. An arrival can still be stamped up to a minute early, which matters only if the clock is wrong too.

The leader plans a dataset when it changes, and ten others a turn. A stopped host never changes, and a quiet catalog has no turns, so each plan now leaves an alarm in memory for the next snapshot that will pass its limit.

An expiry that is in doubt was at first judged again by the judging site's own count. A site that had been down or rebuilt, and had changed any policy during a cut, so brought back what another had rightly ended, and the undelete kept it for seven days. Leaving such an expiry in doubt until the site's count caught up was not built: it would hold back the space for as long, and keep the leader looking at it.
Now the expiry says what age its author had counted. A policy's limit of at most that age counts as reached, and so does a retirement that the author knew. Any other goes by the site's own count, so a wrong clock still hurries nothing.

A retirement's start is noted by each site, on its own count of time, outside the catalog. The author's count means nothing to another site or to a rebuilt one.

## Which backups a retirement covers

A snapshot's record does not name the credential that made it.

| Option | Why not |
|---|---|
| All dated before the retirement | A new machine's backup at a site with a slow clock would go. |
| All with a lower Order | A cut-off or rebuilt site gives low Orders to new backups. |
| A list of IDs | An hourly job's list outgrows a setting, and it misses what the old machine saved at a cut-off site. |
| **For each origin, the last Order and date that were known, and both must hold.** Later ones too, while the name has had no new credential and no administrator's backup | Chosen. Where it can't tell, the snapshot stays. |

That rule needs every site that has a backup to know of the credential that made it. [At first one might not](bugs/retirement-ends-a-new-machines-backups.md).

Each host has a setting of its own, so that retiring it again replaces its terms and versions from both sides of a cut all count. Only the last of a call's hundred records says what its author knew, because each such record makes every site look through its trash.

## Checks

The planner's table fails if the age takes the greater of its two measures, if the floor yields without the kit, if the shorter limit counts, or if a retirement ignores its date or its arrival. The test of enrolments fails if a new credential is ignored. Each was tried as a mutation. The catalog's simulation now ends a third of the snapshots that it used to forget.
