# A locking policy at a rolled-back site missed the other site's backups from a cut

**Found by** a model that wrote none of the code, testing the tools of operators.

**Showed as** a `forget` that exited 0, of a backup made under `--lock 30d`. The policy had been set at a site that was rolled back during the cut.

**Cause.** Those backups arrived while the site replayed the catalog, and a replay gave no locks. No other site had the policy when it heard of them.

**Fix.** A rolled-back site notes the locks that the policies in its own records give. It gives those that are still lacking when the replay ends. Giving them at once could bring back a snapshot that later records free.

**Test.** `TestARolledBackSiteLocksWhatComesDuringItsReplay`.

**Cost.** A new table in format 5, which is empty outside a replay.
