# At the quota, a versioned bucket refused a repeated delete

**Found by** a model that wrote none of the code.

**Showed as** 403 `QuotaExceeded` for the delete of a key that was already deleted or absent.

**Cause.** A marker that hides nothing counts against the quota, and its refusal was the answer.

**Fix.** At the quota such a delete succeeds and adds no marker.

**Test.** `TestAtTheQuotaADeleteThatHidesNothingSucceedsWithoutAMarker`.

**Cost.** That answer names no marker, and the delete hides no object that another site has yet to send.
