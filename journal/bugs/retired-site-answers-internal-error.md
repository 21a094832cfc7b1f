# A retired site answered S3 writes with 500

**Found by** a model that wrote none of the code. The client was told to try again, and only the node's log had the reason.

**Cause.** Four of the site's error codes had no S3 error.

**Fix.** All four become 503, with the reason.

**Test.** `TestEveryRuleOfAdmissionHoldsOnEveryWayIn`.

**Cost.** None.
