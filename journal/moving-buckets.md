# Moving a bucket's keepers

**Problem** A snapshot moves by being fetched and dropped. A bucket also has a head and a journal at each site that serves it, and its rules for seals wait for "every member". A site without the bucket called it missing, and a program would then start a new repository.

The plan was to refuse a rule that moves a bucket until moving worked. That refusal could not have been enough: a retirement, or two rules set apart, moves keepers without any command to refuse. So the move was built first.

## The design

- Only keepers answer S3, and they are the members in the rules for seals.
- A new keeper is treated as a new site: while a seal is on its way and none is listed, it answers 503. That holds in any mesh that has ever had a rule, since removing the last rule also makes new keepers.
- A former keeper refuses requests, and its leader seals the journal as ever. It takes in no other site's seals. Once each keeper is said to list a seal that covers its head, one entry gives up the head.
- Giving up the head frees nothing. It only ends the head's pin, and the seal then goes as any surplus copy does, on fresh answers, or expires. So the catalog's listings are good enough for this step, and the drop needs no knowledge of buckets.

A former keeper refuses reads too. Serving them would have been kinder during a move, but its copy falls behind without limit, and S3 can't mark an answer as old.

## A site that becomes a keeper again

Writes are numbered within the site's log, and a state that has write 6 claims all before it. Suppose that a site leaves after write 5, and drops that seal, but still lists the seal of write 3 because it is pinned. It becomes a keeper again, shows that seal, and confirms write 6. Every site then takes writes 4 and 5 for removed.

| Option | Why not, or why |
|---|---|
| Drop a bucket's seals only oldest first | A pin would hold up the rest, and another keeper's older seal could still arrive first. |
| Adopt only a seal with a later Order | A seal made apart can be later, and lack those writes. |
| Open a new log on leaving | It works, but a bucket's entry would then act on the whole catalog. |
| **Remember the last own write** | Chosen. The site answers 503 until its head has that write, or a new leader has begun another log. |

`TestAKeeperThatReturnsToAnOldSealLosesNoneOfItsWrites` has that history.
