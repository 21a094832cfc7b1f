# A site that could not switch to a seal looked up to date

**Found by** the model that fixed [silent merges](failing-merge-is-silent.md).

**Showed as** no lag in the other sites' `bucket list`, `status` and `placement list`, while the site's clients saw an old state.

**Cause.** Sites tell each other which seals they list, and not which one they show.

**Fix.** A site whose bucket stays as it is for three seconds beside a seal with more writes says so in a setting, with the writes that it shows and since when. That also covers a switch that hangs, and it outlasts an election.
A record for every switch was not built, since it would double the records of all buckets. Asking the site would have left `report` and the console wrong.

**Test.** `TestASiteThatCannotSwitchToASealCountsAsBehind`.

**Cost.** Two records for each stall. The other sites learn of one after three to six seconds, and of its end within three. A site of release 0.6 says nothing.
