# `--wait-for 2` counted a copy that was dropped a second later

**Found by** a model that wrote none of the code.

**Showed as** exit 0 and "saved at s0, s1" for an import at a branch, whose host had one keeper.

**Cause.** The wait counted the site that took the backup, and any site that listed it.

**Fix.** Under a rule it counts the keepers, and its own site unless the copy is surplus there, by the function that chooses what to drop.

**Test.** `TestAWaitCountsABranchOnlyForARecentCopy`.
