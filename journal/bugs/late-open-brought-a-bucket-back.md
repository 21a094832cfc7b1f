# A `bucket open` that was given up could take effect later

**Found by** a model that wrote none of the code, by reading.

**Showed as** an opened restore point that appears after its command was interrupted.

**Cause.** The call did not count as a change, so nobody asked whether its caller still waited.

**Fix.** It is a change, and its node asks the caller once it has its position.

**Test.** `TestAnOpenThatWasGivenUpBringsNoBucketBack`.

**Cost.** One round trip.
