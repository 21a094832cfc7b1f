# After a killed restore without root, the target folder keeps its owner's full access

**Kind:** inexact metadata

**Found by** restores of trees with random modes that were killed and run again.

**Showed as** a target of mode 755 where the snapshot's folder has 555. Everything inside it was right, and nobody but the owner gains access.

**Cause.** A restore without root gives itself access to the target while it fills it. The target takes the folder's metadata only if it is empty or is to mirror it,
and the second run can't tell a target that the first one made from one that was there. That would take a mark in the target, which has not been tried.

**How to avoid it:** Run the restore again with `--delete`, or set the target's mode afterwards.

**Test.** `test/known/host/killed-restore-leaves-target-unlocked.sh`
