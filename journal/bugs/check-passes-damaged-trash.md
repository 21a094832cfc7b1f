# `check` said that every snapshot is whole after it had found damage in the trash

**Kind:** wrong answer

**Found by:** A model that wrote none of the code, as a lead. The model that fixed it showed it on real processes.

**Promise:** `check` exits 1 if it finds a snapshot that is not whole, or one is waiting for repair (`check --help`). An expired snapshot can be undeleted (docs/retention.md).

**Showed as:** The data of a snapshot in the trash rots on all nodes. `check --read-data` exits 0 with "Every snapshot is whole."

**Cause:** The check read the trash and had it fetched again, but `describeLosses` left every expired snapshot out of the answer.

**Fix:** A snapshot that can be undeleted is named, and fails the check, if this check found the damage or a repair is awaited. One that was already known to be whole at no site is counted in the output but passes, because `forget` is how an operator accepts a loss.

**Test:** `TestACheckFailsWhileTheTrashAwaitsRepair` and `TestACheckCountsALostSnapshotThatWasForgottenButPasses`.

**Cost:** `check` exits 1 in more cases.
