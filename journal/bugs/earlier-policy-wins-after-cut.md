# A policy that was corrected during a cut was replaced by the earlier, shorter one

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Showed as:** Both sites ended with `--keep-last 1`, and five of six snapshots expired.

**Cause:** [That of another find](later-policy-change-lost.md).

**Fix:** The same: both versions hold until the policy is set again.

**Test:** `TestChangesMadeApartKeepWhatEitherWould` in `internal/mesh/retention`.

**Cost:** None further.
