# Three nodes down stopped a site of seven or eight

**Found by** A model that wrote none of the code.

**Showed as** With three of its five voters down the site had no leader, though all its packs could be read.

**Cause** The third parity shard came at seven nodes, but seven voters and a fourth copy of the index only at nine. Each had its own threshold.

**Fix** `domain.Outlasts` gives all three. While a member runs 0.6, voters and index keep that release's threshold, or leaders would undo each other's changes. The first version gave seven votes to racks of 4, 2 and 1 nodes, and a second tester stopped that site with its largest rack. Such a site keeps five, and so does one with fewer than seven nodes that stay.

**Test** `TestASiteGoesOnWithoutAsManyNodesAsItsPacksCan` and `TestASiteOfEightGetsSevenVotersOnceNoNodeRunsRelease06`.

**Cost** At seven and eight nodes a commit needs four voters, a cold start five, and the index a third more flash.
