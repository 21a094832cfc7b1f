# A server's port could still be taken when `Serve` had returned

**Found by:** A test that restarts a node in its own process, on a very busy machine.

**Showed as:** `TestOnlyThereIsNotZeroBeforeTheRecordsHaveArrived` failed once with "address already in use". Any test that restarts such a node could have.

**Cause:** The listener is closed in the background to end `Accept`, and again by `Serve`. The second `Close` returns at once, while the first may not have freed the port yet. That is by the code: the failure did not come again.

**Fix:** Both share one `Close`, and wait for it.

**Test:** `TestThePortIsFreeWhenServeReturns`.

**Cost:** None.
