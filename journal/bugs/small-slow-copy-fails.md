# A small copy failed on slow disks

**Found by** a model that wrote none of the code, checking an earlier fix.

**Showed as** 503 for a copy of 31 MiB, where one of 33 MiB succeeded.

**Cause.** Small calls share one request with a deadline of 30 s, which had come to cover the check for rot.

**Fix.** A call whose bytes need that check goes alone, as a large one does.

**Test.** `TestASmallCopyOnSlowDisksSucceedsAndHoldsUpNoOtherWrite`.

**Cost.** Each small copy is a request of its own to the leader. Other writes still share the disks with its check.
