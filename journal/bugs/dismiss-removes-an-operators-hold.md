# `bucket dismiss` removed an operator's hold

**Found by** a model that wrote none of the code.

**Showed as** a held restore point that a policy expired. It had the only copy of an object that a merge had replaced.

**Cause.** A clash was any hold on one of its points, and a dismissal ended them all. A later hold also raised the clash again.

**Fix.** A clash is only the hold that follows the point's commit in the same log. That needs no new record, so it also tells apart the holds that release 0.4 made.

**Test.** `TestADismissalLeavesAnOperatorsHoldWhichIsNoClash`.

**Cost.** Counting clashes reads two more rows for each point. A site goes by the old rule until all its nodes are upgraded.
