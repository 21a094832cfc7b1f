# A repeated commit was confirmed without a spare

**Found by** A model that wrote none of the code, reading the commit.

**Showed as** A host missed the answer to its commit in a power cut. The site came back with one disk of three, and the backup exited 0. It did not survive the loss of that disk.

**Cause** A commit whose key the catalog knew returned the first result unchecked. So did a second pass of that backup, which had proven only its own tree.

**Fix** Both go through [the gate's one confirmation](../confirming.md), with the first snapshot's tree.

**Test** `TestEveryConfirmationHoldsAllOfSaved`.

**Cost** A repeated commit reads all of its snapshot that no other site lists.
