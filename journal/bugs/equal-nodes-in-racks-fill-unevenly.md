# Equal nodes in equal racks filled unevenly

**Found by** a model that wrote none of the code, testing racks and full sites.

**Showed as** 55, 52 and 46 MB on the three nodes of each rack, in every run. Before any rebalancing, two of them got 1.8 times the shards of the third.

**Cause.** A pack takes the first nodes of each rack that it meets on a ring in order of name. With a rack's nodes side by side, some were met first from most starts.

**Fix.** The racks take turns on the ring.

**Test.** `TestEqualNodesInEqualRacksFillEvenly`.

**Cost.** None.
