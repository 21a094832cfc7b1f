# A node that had just started said that the site's data was gone

**Found by** the simulation: seeds 10038, 10064 and 30013 of the world `everything`, at 21c5551 with the checks of [excuses.md](../excuses.md).

**Showed as** `snapshots` exiting 1 with "nodes have come back without their data", within a tenth of a second of a node's being added. Nothing was wrong, and the host did not try another node.

**Cause.** The new node served before its picture of the site had any members. `store.Vouch` took each holder that was not in the picture for one that had lost its disk.

**Fix.** If the picture lacks a member that the state has, the refusal is `Unavailable`, and the host tries again.

**Test.** `TestASiteVouchesOnlyForWhatItsNodesHaveFound`.

**Cost.** None. `Store.Halted` can give the same wrong reason in that moment. It then only keeps a read from concluding that a chunk is lost, and was left.
