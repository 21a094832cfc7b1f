# A confirmed change to a policy was dropped for an earlier one from a busier site

**Found by:** A model that wrote none of the code, testing the core.

**Showed as:** `--keep-last 100` gave way to an earlier `--keep-last 7` when a cut healed, and five snapshots expired.

**Cause:** Of two assignments to a setting that were made apart, the catalog keeps the one with the higher Lamport clock.

**Fix:** Each change is also kept under a key of its own, which only a change that knows of it removes. While a policy has several versions, a snapshot stays if any keeps it or does not cover it, and `policy list` shows them all. Letting the later one win would have trusted the clocks with data. The zone, quotas and limits still merge in the old way.

**Test:** `TestChangesMadeApartKeepWhatEitherWould` in `internal/mesh/retention`.

**Cost:** Two more records for each change. More snapshots stay until an administrator sets the policy again.
