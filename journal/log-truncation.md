# Keeping the log for a follower that is catching up

On 40 machines, a follower fell over 10,000 entries behind and was sent the 3 GB state. That took three minutes, while the site made 1,400 entries a second. The log was kept during the transfer, but truncated just after. The follower got 17,000 of its 270,000 missing entries, fell off the log, and was sent the state again, without end.

The leader now puts off a truncation while a follower needs the entries, is connected, and has answered within 3 s. It waits until 1 GiB or a million entries have been applied since the last truncation, so outside a transfer the log holds twice that at most.

In a test on virtual time, a follower with a slow disk was sent the state 19 times without the rule, and once with it. The rule has not been run on 40 machines.

Two options were not built. A longer log for all costs every node disk and time at each start. Raft's `RecentActive` would say who answers, but it is cleared at each check of the quorum, and a truncation at that moment would cut the follower off.
