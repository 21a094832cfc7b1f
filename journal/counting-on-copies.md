# When a site counts on another's copy

## The problem

The catalog says which sites once listed a snapshot. Each caller decided by itself whether that still held, and a model that wrote none of the code showed the results on real processes.

| Caller | Its test | What went wrong |
|---|---|---|
| A full node that drops stray shards | Any node greets | The last node of a destroyed site answered, and the only copy was dropped, in 6 runs of 7 |
| `ONLY THERE` in `status` | The link is up, with a leader, and the holder is a member | It was 0 for a retired site with the only copy, in 2 runs of 2 |
| `site lost` | The site is not silent | A member without a majority counted. This one was read from the code |

## The rule

A site's listings count if it has just answered with a leader, and every record that it then had has arrived. The second half matters because a site that was wiped has a leader at once, and only its records say what it has lost.
The rule is in `gossip/copies.go`, and yields a `Counted`, which is what the callers now take.

- `Confirm` asks afresh. The other site answers only after a barrier in its Raft group, so no stale belief in a leader passes. The full node and `site lost` go by such an answer.
- `CountedOn` goes by the links' own exchange, whose answer counts for three heartbeats, or 9 s. The commit, `status` and a rebuilt site's old machines use it. It costs a commit one call to its own leader.

`report` goes by `CountedOn`, and asks afresh of a site that gives its status and does not count yet, since its link may only just have come up.

## A leader is not enough

A model that wrote none of the rule deleted the shards of all three nodes of the site that had a backup's only copy. That site kept its leader and its listings, as it must while disks may return.
`site lost` said "No snapshot is lost" there and at another site, and `report` gave the backup as held there. By the code, a full node would have dropped its last shards for such a copy too.

So each answer now also says whether the site can read every pack on the nodes that are up, and has no damage left to audit. If not, none of its copies counts, not even in its own `report`.
`site lost` then warns at that site, and elsewhere if some snapshot has no other copy. To tell which hosts are affected would be more exact, but each answer would have to list them.
The price is that one unreadable pack strikes a site's copies out of `report` until it is mended or audited.

## Options

| Option | Why not |
|---|---|
| Ask afresh everywhere | It adds a handshake and a round trip, of 80 to 250 ms each, to every commit, and a time-out to each at a site that has just been cut off |
| Go by the links everywhere | A site that was destroyed 8 s ago would count, where a last copy is at stake |
| Count an answer only if no record is outstanding at that moment | A busy site is ahead at nearly every answer, so commits would read old data just when disks are busiest. An answer now counts from when its records have arrived |

None of those was built. The price of the choice is that for 9 s after another site's end, a commit may still skip its look for rot.

## Words that claimed too much

`site lost` printed "No snapshot is lost" beside a warning that it had missed a site. It now says that this is not known. The console said "Every host is backed up" while a site lacked the night. It now names the sites that lack snapshots or records.

The finder's scripts for the first two rows now pass, in one run each. `TestASiteCanRefetchOnlyFromOneThatAnswers` and `TestARetiredSiteIsNotDismissedForTheCopyOfOneWithoutAMajority` cover all three.
