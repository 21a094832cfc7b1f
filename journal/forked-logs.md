# A catalog log for each leader

## The problem

One seed in ten thousand of [the simulation](simulation.md) rolled a site back to copies of its running nodes. The site then logged that its own log
forked, exchanged no more records, and stayed rebuilding.

A record is signed when its Raft entry is applied, at the next position of the site's log. The copy held an entry of a leader that was about to be deposed.
In the real history the next leader replaced that entry, and published another record at that position. A cold start commits the whole of the best log, since
its last entries may have been confirmed and be on no other disk. So the copy signed a second record there. A test that does just this
reproduced it at once. `node recover` can do the same. Had the two branches been equally long, nobody would have noticed, and the catalogs would have differed for good.

## Options

These were reasoned, and only the last was built.

| Option | Why not, or why |
|---|---|
| Drop the entries that are not known to be committed | With one old disk, one of them may be a confirmed backup. |
| Apply those entries under the new log | Nodes have applied different amounts of them, so they would need a look ahead or a state transfer. If the entries were committed after all, a confirmed snapshot could come out with another ID. |
| Detect the fork and heal it | A position is the name of a snapshot's life, in every later record. A peer that was cut off may already have taken the wrong branch. |
| Confirm and publish only once the commit itself is durable | It adds a Raft round to every backup and record. |
| Each leader writes a log of its own | Chosen. |

One term has one leader, so all copies of its entries are prefixes of one sequence. Uncommitted ones can then only lengthen the log of their term, and a closed log
that grows was already allowed for. The new log stays synced, since the site has forgotten nothing. The first leader after a cold start keeps that start's log:
no command is proposed before an entry of its term is committed.

The price is one more log for each election, for good: a row at each site, and about twelve bytes in each vector. The other sites also greet the site again,
as after a restart. A hundred elections a year at each of four sites would add 50 KB to a vector in ten years.

## What else it showed

The catalog's model now elects leaders in this way, and leaves uncommitted commands in copies. The new histories found an older hole, in one of 200 seeds.
A sponsor lost the record that added a site, but had taken that site's key from a summary, and its records with it. The others refused those, and so all that came after them.
If all had restarted, none could add the site again. A summary now names the key of every author whose records its sender holds. 600 seeds then passed.
