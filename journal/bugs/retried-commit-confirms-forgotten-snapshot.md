# A repeated commit confirmed a forgotten snapshot

**Found by** A model that wrote none of the code, reading the commit.

**Showed as** A host missed the answer to its commit, and an operator forgot the snapshot. The backup exited 0, and the site listed nothing.

**Cause** The commit asked whether the first snapshot was whole, which one in the trash is too.

**Fix** [The gate](../confirming.md) confirms nothing in the trash. The backup fails, and names the snapshot. Saving it again would undo the operator's `forget`.

**Test** `TestARepeatedCommitDoesNotConfirmAForgottenSnapshot`.

**Cost** Such a backup also fails if a policy has expired its snapshot meanwhile.
