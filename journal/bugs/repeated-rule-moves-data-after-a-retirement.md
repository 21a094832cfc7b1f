# Repeating `placement set` after a retirement moved a host's data

**Found by** a model that wrote none of the code, in release 0.6. No recent fix caused it.

**Showed as** a change of keepers, from the site that had stood in for a retired one to the emptiest, although the command was the same.

**Cause.** The command took the first sites of the old rule's list for its keepers. Those included the retired site.

**Fix.** It asks the placement for the old rule's keepers.

**Test.** `TestARepeatedRuleKeepsTheSiteThatStoodInForARetiredKeeper`.
