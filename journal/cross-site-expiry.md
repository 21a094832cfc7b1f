# Expiry across sites

## The problem

Site A expires a snapshot while site B, cut off, undeletes it or builds on it. No timer may make that safe
([prior-work.md](prior-work.md)). So each site releases an expiry, and a snapshot is freed only with every release. The
difficulty is all in sites that forget what they released, and in who "every site" is.

## What a release refers to

| Option | What breaks it |
|---|---|
| A counter for each snapshot, which an undelete raises | A late undelete from a retired site meets no tombstone at a site that has freed the snapshot, and the sites disagree for ever. A hold needs extra rules, and removing one can bring an old expiry back |
| Releases as a version vector with exceptions | Compact, but trash periods, pins and successors each release out of order, so the exceptions are the usual case |
| Lives | Chosen |

A commit, an undelete and a hold each begin a **life**, named by the record's position. An expiry names the lives that
it saw, and so does a release, at 12 to 15 bytes each. A site may begin a life only while there is one that it has not
released. That is reference passing: the old life can't be freed without that site's release, which comes after the new
life in its log. "An undelete wins" needs no rule, since no expiry names a life that it hasn't seen, and a freed
snapshot needs no tombstone.

## Rules, and what happens without each

Each can be switched off in tests. `TestEveryRuleIsNeeded` tells the shortest story that does harm without it. The
last column is how many of 200 random runs, of 3,000 steps, fail without it (`-run Hunt -hunt -runs 200`), measured
before the last fix below.

| Rule | Runs |
|---|---|
| A new log corrects what the old ones say that the site lists | 83 |
| A policy's expiry is released only while its successor is listed | 71 |
| No undelete or hold after the site's own release | 48 |
| No release under a pin | 36 |
| A new log waits for every member's acknowledgement | 10 |
| A new site is bound by earlier releases | 5 |
| A retirement counts once every remaining site has acknowledged it | 1 |
| A release counts once its site's current log has vouched for it | 1 |

The last was not in the first design. A release can be on its way while its site is rolled back, and arrive after the
new log has been acknowledged and has undeleted the snapshot. Vouching costs one vector for each new log.

## What the simulation found

It runs the real catalog and link code, with messages that are delayed, reordered and lost, and sites that are cut off,
rolled back, added and retired. Its first 3 million steps passed, which meant little: with the last three rules removed
in turn, 60 runs passed too. Giving each run its own mix of faults, some absent and some five times as frequent, made
all eight show.

Runs of 12 million steps then failed on 13, 2 and 2 of their 4,000 seeds, and an interrupted one on 1. Those that I
traced were of three kinds.

- **The checker asked too much**, in most. A site retires all the others and is then rolled back, so nobody is left to
  remind it. Or every member is rolled back to before a newcomer joined. No protocol can help there. Each such case is
  now a named exception in the checker and a line in [the manual](../docs/promises.md#5-no-chunk-that-a-snapshot-needs-is-deleted).
- **A cost in time.** A rolled-back site begins a backup on a base whose release it has forgotten. The gate refuses the
  commit and the host sends the data again, so I left it.
- **A real hole**, at seed 23704, with no rollback at all. Site C sponsors D, while A retires C without having heard of D.
  A frees a snapshot without C's release, so D has none to inherit, and confirms an undelete. Inheriting from the sponsor
  is not enough. Now a newcomer also cannot revive what any site had released by the time that all had acknowledged it.
  I had thought of this case some minutes earlier, judged it too rare, and written it down as a limit.

After that fix, 4,000 new seeds passed (from 100001, 12 million steps), and 2,800 more (from 200001) after
[the changes for rebuilt sites](long-drill.md#a-destroyed-site-took-100-s-to-read-the-catalog).

## Do the exceptions break a promise?

No. Each is about a *request*, an undelete or a hold, that no surviving member has heard of, for a snapshot that someone has
expired. None lets a site delete what its own catalog refers to, and a snapshot leaves a catalog only when every one of its lives
has expired. So that this doesn't rest on argument, the checker gained a rule with no exception, which held in that run. If any site lists
a snapshot that nobody expired, or that it holds and nobody let go, then after the heal every site lists it.

## Emptying the trash

The trash period is each site's own policy, so ending it early is an ordinary release, and needs no new rule. The question was who may.
With an administrator's profile, one stolen file could forget everything and free it, and the period exists to prevent just that. An
option in `node.toml` would have to be set before the emergency. So it takes the recovery kit, which can make a node's credentials and so could always do this.

## A successor that was freed unseen

A drill of 21,000 backups with a policy, retirements and rebuilt sites ended with something in the trash that no site would release. Its nodes' disks were gone, so
the cause was looked for in the simulation. That had excused every policy's expiry from having to end, since one may rightly wait for a lost successor.
It now ends by forgetting everything, and demands an empty trash. Three of 100 seeds failed, in two ways:

- A checkpoint drops a freed successor's records, but keeps the expiry that names it. A site that is rebuilt later waits for a snapshot that it never hears of.
  Checkpoints begin at 10,000 freed snapshots, which is why no shorter drill could show this.
- A retired site's expiry arrives after the others have freed the successor.

| Option | Of the three seeds | |
|---|---|---|
| Put the present successors in the checkpoint | Not built | Changes a signed format, and misses the second way |
| Each site that sees a successor freed writes the expiry again, with the heirs | Mends two | Needs a table. Nobody sees it in the second way. It was built and not committed |
| Count an unknown successor as listed | Not built | Drops the rule that protects the last good snapshot. Old and new nodes would also apply one entry of the log differently |
| **A site that finds only freed successors names the snapshot's nearest descendants** | Mends all, and 130 seeds pass | Needs no state. Records arrive in causal order, so unknown means freed |

With no descendant left the expiry becomes a plain `forget`: only an operator can have let the last one go. That the drill's failure was one of these two is likely, and not proven.

A second reader found two ways in which that released a snapshot too early: a forgotten child counted as an heir, and a checkpoint that is written in steps can leave
a snapshot without the link to its descendants. So the heirs are now the nearest descendants *that are kept*, and with none the expiry waits while the dataset keeps
anything later. That could keep a snapshot in the trash for ever, which [has since been mended](bugs/expiry-waits-for-ever.md).
