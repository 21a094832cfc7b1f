# Four sites on 49 machines

## The question

**Do four sites, with all 12,000 hosts, 660,000 snapshots and nights of 50 million chunks, get through a cut of twelve nights, catch up, and collect again?**

[One machine](four-writing-sites.md) has played the hosts and a part of the snapshots, but with nights of 400,000 chunks. A chunk takes about 2 KB across four sites, so one real night is 100 GB, and the cut over a terabyte.
So nobody knows what a backlog of 450 million chunks and 14 million segments does to a leader, or whether it drains at the links' rate.

The smallest cluster that can say has Halvard's twelve nodes at each site, since fewer machines can't hold the chunks, and one more machine for the hosts.
The old store has about 200 million chunks in place of 2.7 billion. Between sites it matters only through lookups and collection, which [one site](full-counts.md) can test.
