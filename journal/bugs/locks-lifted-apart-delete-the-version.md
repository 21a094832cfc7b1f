# Lifting two locks at two sites deleted the version

**Found by** a model that wrote none of the code.

**Showed as** an object that both sites served before a merge, and neither after it. A hold and a retention had earlier undone its delete.

**Cause.** The version had only the lives of its two locks. Each site ended one, because the other remained.

**Fix.** Lifting a lock ends no life of a version that only locks have kept.

**Test.** `TestLiftingLocksApartDeletesNothing`.

**Cost.** If a hold on such a version is set and lifted while another site deletes it again, the version stays, and the merge is a clash.
