# Which backups a locking policy covers

## The problem

A site locks its own commits by the policies that it knows. The question is the backup that was made apart from a policy.
Release 0.5 asked the two sites' clocks which came first. For that a policy remembered 16 earlier values with their dates, and a rolled-back site judged old commits a second time.
After a run of fixes, three bugs stayed: [a slow clock escaped](bugs/slow-clock-escapes-a-locking-policy.md), [so did an edit made apart](bugs/edit-made-apart-escapes-a-lock-that-is-set-again.md), and [a rollback locked too much](bugs/lock-taken-off-twice-locks-after-a-rollback.md).
Without right clocks both orders leave the same records, so a site can only choose which error to make.

## The rule

A policy covers every backup that is not causally before its start or after its end. The error is then always a lock too many.

The end hardly matters. A site that knows of the start locks the commit itself, and one that does not know of the start can't know of the end. So the rule comes down to this: lock each commit that is concurrent with a start.
The end only says when a site may forget the start, which is once all have acknowledged the end.

| To tell that a commit knew of a start | Result |
|---|---|
| A whole vector in each commit | Not built. A vector has an entry for every leader that a site has ever had, and a night has 12,000 commits. |
| Only the logs that have changed policies | Not built. It is smaller, but still grows, and commits of release 0.5 lack it. |
| The site's last acknowledgement | Chosen. Sites already acknowledge a change of the policies at once, so no record grows. |

The other direction needs nothing new, since a start's record has its author's vector.

## Bringing a snapshot back

A lock's record begins a life, and so wins over every expiry that was made apart. But a snapshot that was forgotten may come back only if it is dated after the start.
Testing "is it expired?" as the commit arrives is not enough, because the expiry may be many batches behind. These were weighed, and the last was built:

| For a backup that is dated before the start | Result |
|---|---|
| Only its own site locks it | It stays unlocked if that site is lost first, and an expiry at a third site still loses. |
| Lock it once all sites have acknowledged the start | It can be forgotten for as long as any site is away. |
| Each site enforces the lock at once, and records it once all have acknowledged | Every expiry that was made apart has arrived by then. If there is one, the site drops the lock. |

That date let a backup escape: a clock that was two hours slow dated it before the start, and it stayed forgotten. From format 7 on, the lock brings the snapshot back whatever its date.
Allowing for the difference that sites measure when they meet was rejected, since the clock may have been put right by then. The wait for acknowledgements stays, because it protects a policy that was set after an unnoticed rollback.
The price was that what a cut-off site really did forget before the policy was set came back too, for the lock's length.

### Running times as proof

The two cases leave the same records, but not the same running times. A snapshot is older than the start if its site has had it for longer than the start can have existed.
The first needs a lower bound, which any running time is. The second needs an upper bound, and a running time leaves out stops and elections. So only the leader that has led since before the start gives one.

| Option | Result |
|---|---|
| Bound the start's age by the longer of its site's dates and running time | Not built. A fast clock that a restart puts right shortens both, and a backup escapes. |
| Only the snapshot's own site decides, with no new record | Not built. After a cut that outlasts its trash period it has released the snapshot, and can't bring it back. |
| Each site asks, and drops its cover without a record | Not built. A site that joins later learns of the cover from the history, and would ask a leader that no longer knows. |
| **Each site asks, and one that has the proof writes a record** | Chosen. It asks for the snapshot's age first, so the time between the two calls counts towards a lock. |

A snapshot notes the running time of the last tick, which is up to a minute old, so that bound gives away five minutes and must agree with the dates. The start of a trash period is exact.
The model again demands that a forgotten snapshot stays so, unless a covering policy came first in truth or by the dates.

What remains has no fix that is safe. If the policy's site was down, nothing has measured that time. An election alone could be bridged by the other nodes, if each kept proving that the policy did not yet exist; that was not built.

## Replays

A replay judges nothing again, except by a policy that the site itself has set and still remembers, since it may be the only one that has it.
What a site had listed before its rollback counts as before such a policy. Otherwise a policy that is set after an unnoticed rollback would lock all backups since the copy was taken.

A policy at a site that started empty would lock the whole store. I built a fallback to dates for that, and took it out again, since such a site refuses `policy set` until it has read the catalog. A test now guards that refusal.

## What the model found

`TestLockingPoliciesAgainstAModel` gives three real catalogs random clocks, policies, forgets, leaders and parts of batches, and then a rollback and a rebuild. It judges them by whole vectors, after every step.

A checkpoint drops old acknowledgements. My first guard was a count of all records that the site had passed over, and it applied only to policies that had ended.
It was wrong twice. It read a stale count in the middle of a batch, so backups escaped in 19 of 48 histories. And in 3 of 400, a replay locked backups from after the end: two sites had ended one policy, and the checkpoint had dropped the first of the two records, so the policy seemed to stand.
Now a site notes each log in which it has passed over records, and does not judge that log's commits by the policies that it had then. 800 histories pass.

The model missed one fault, which I found by reading. A lock that awaited its record was at first merged into the snapshot's other locks, and could not be taken out again. So a policy that was set at a rolled-back site lengthened every old lock there. It is now a date beside them, which is not timed.

## While sites are upgraded

At first a policy got the new rule only once all sites had format 6 on. But a new mesh has that only after all its sites have met, so a policy that was set before then went by dates for good.
Now a site uses the rule as soon as it has format 6 on itself. Until all have, the policy also keeps its dates for the other sites, and locks what either rule covers.

A policy of release 0.5 at first went by dates until an operator set it again. Once all sites have heard of it, that matters only at a site that loses it. A model that wrote none of the code wiped a site, cut it off and set its clock before the policy's date, and its backup escaped.
Setting the policy again by program was not built, since that would undo a removal that was made apart. Instead each site gives the standing policy a term of its own, once all sites have format 6 on. The term judges only the commits that arrive later, so no old backup is locked.

## A rebuilt site

A site that is rebuilt while a lock awaits its record does not know of that lock, since a replay judges nothing. It let an administrator forget the snapshot, and the other sites then dropped their locks, as if the expiry had been made apart.
But its acknowledgements show that it had heard of the policy. So such an expiry now makes the lock's record due at once, which brings the snapshot back.

That kept the data, but the site still showed no lock, and `forget` exited 0. These were weighed:

| Option | Result |
|---|---|
| A replay judges the commits of a policy that some site has yet to acknowledge | Not built. Whether a rolled-back author had listed a backup depends on the order of arrival, so a replay could lock all backups since its copy was taken. |
| The site refuses `forget` while any policy awaits an acknowledgement | Not built. It still shows no lock, and refuses for as long as a site is away. |
| **A site names the snapshots that it covers in a record, which begins no life** | Chosen. Only sites with the history judge, and a replay takes their word. |

A replay settles nothing before its end. So it drops a cover when the lock's record comes, or when a snapshot is undeleted that had expired by the time all sites had acknowledged the start. Without that, a rebuild locked such a snapshot.
The model runs each history with and without these records, and 500 pass either way.

## What it costs

- A policy also locks the backups that had not reached its site: those of one cut, or of the last seconds. A lock that was set by mistake and removed at once still binds all that a cut-off site makes until it hears of that.
- A site that is rolled back and cut off also locks, by a new policy, the backups that it had heard of but never fetched.
- The entry that brings a start reads every commit that its author lacked, and writes two rows for each that it covers. The signed records follow in batches of 1,000. With 12,000 commits it takes 0.8 s, on tables in memory and a busy machine (`BenchmarkAPolicyAfterACut`).
- Every site may record the same lock, and each record starts the lock's running time again.
- A lock that awaits its record binds until every site has answered, however short it is.
- A lock that awaits its record takes 34 bytes in a record of its own. Those are written only once all sites have format 6 on.
- No code could go. A site's log has entries of format 5, and sites go by dates until all have format 6 on, so `lockdates.go` and `settings/dated.go` stay for those. A policy that is set after that uses neither.
