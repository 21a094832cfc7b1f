# The old machines of a rebuilt site answered S3 with old objects

**Found by** a model that wrote none of the code. After they had stood down, a GET returned overwritten bytes, and a newer object gave 404.

**Cause.** The fence was a rule of the calls, which S3 requests never passed.

**Fix.** `Mux.AdmitGuest` holds S3 requests to the same guard and screen. Old machines answer 503, and say why.

**Test.** `TestEveryRuleOfAdmissionHoldsOnEveryWayIn`.

**Cost.** Old machines no longer serve opened restore points either.
