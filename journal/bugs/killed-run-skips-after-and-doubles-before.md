# A killed run skipped its hook after, and its retry ran beside its hook before

**Found by:** A model that wrote none of the code, testing central jobs.

**Showed as:** The hooks ran in the order before, before, and both at once. What the first had stopped stayed so.

**Cause:** Only the dead process knew of its hooks. It had been so since central jobs began.

**Fix:** [A run records what it owes](../dead-runs.md), and the agent has that settled before the job runs again.

**Test:** `TestTheHooksOfAKilledRunAreBroughtToAnEnd` in `test/e2e`, and `test/fixed/run agents/killed-run-skips-after-and-doubles-before`.

**Cost:** See the design.
