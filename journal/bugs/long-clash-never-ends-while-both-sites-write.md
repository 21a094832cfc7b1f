# A long clash never ended while both sites wrote

**Found by** a model that wrote none of the code, on real processes.

**Showed as** two sites that showed none of each other's writes for the 90 seconds in which both were written to, after a cut in which one had deleted 10,000 objects. They merged once the writers stopped. `status` said that neither was over a second behind.

**Cause.** A clash makes a restore point of the other site's seal, as the merge ends. But the other site expires a seal once all list its next, which takes a second or two, and the merge took longer. So the step was refused, and each new try met the same end. Writing a winner's objects again had made merges longer.

**Fix.** A merge pins the seal that it takes in.

**Test.** `TestALongClashEndsWhileTheOtherSiteWrites`. On real processes and a busy machine, the same case now merged in 5 and 8 seconds, with a leader killed in each.

**Cost.** A merge writes two more entries to the site's log. A switch to a later seal writes none.
