# A rolled-back site denied objects that it had confirmed

**Found by** a model that wrote none of the code. While `status` said that the site was rebuilding, a GET of a confirmed log gave 404, and a PUT with `If-None-Match` replaced another.

**Cause.** A site that showed any seal of a bucket was taken to have its own last one.

**Fix.** A site that has run before and is rebuilding answers 503 until it has every member's catalog. It then does so for each bucket of which a member lists a write of its own that it lacks.

**Test.** `TestEveryRuleOfAdmissionHoldsOnEveryWayIn`.

**Cost.** Such a site serves no bucket while a member is out of reach, until that returns or is retired. Opened restore points can still be read.
