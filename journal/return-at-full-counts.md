# A return at full counts

## The question

**With 12,000 hosts, 528,000 snapshots and a cut of twelve nights, does the returned site begin on tonight's snapshots within 50 s, do commits and fresh copies keep their times meanwhile, and does the catching up end, with a collection at each site?**

One machine can't say. Records wait for the slowest of twelve nodes, and 30 nodes on 32 cores only show their fight for the processors. [The last run](four-sites-apart.md) was stopped before the sites had caught up.

The smallest cluster that can say has Halvard's twelve nodes of 4 cores at the returning site and at one healthy site, three such nodes at each of the other two, and 8 cores for the hosts. That is 128 cores.
It is rehearsed first on 31 machines of one core, with 120 hosts.
