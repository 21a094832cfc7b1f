# No policy ran anywhere while the first site was full in a rebuild

**Found by** a model that wrote none of the code, testing the tools of operators.

**Showed as** six of six backups still listed under `--keep-last 2`, with no warning.

**Cause.** Only the first site by name applies policies by itself, and not while it rebuilds. A rebuild that has filled the site ends only when something has expired.

**Fix.** A full site applies the policies once it lacks only data. It then has the catalog of every member, as any other full site does. Handing the work to the next site was rejected: two sites that thin one job at once could each expire what the other keeps for the floor.

**Test.** `TestASiteThatFillsDuringItsRebuildAppliesThePolicies`.

**Cost.** None.
