# An ended failure could return when its site was retired

**Found by** reading the code.

**Showed as** a `failed` finding for a job that had succeeded since.

**Cause.** A site ended a failure when it released the later snapshot, or else within a minute. If it heard of the failure after that release, a retirement could free the snapshot first.

**Fix.** Freeing a snapshot ends its failures too.

**Test.** `TestAFailureStaysEndedWhenItsSiteIsRetired`.

**Cost.** One more look at the host's failures for each snapshot that is freed.
