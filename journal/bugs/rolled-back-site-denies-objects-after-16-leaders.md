# A rolled-back site denied its objects once 16 other leaders had written

**Found by** a model that wrote none of the code.

**Showed as** 404 for a confirmed object, and old bytes for a replaced one, while the site said that it was fetching.

**Cause.** The site looked for its own writes in the seals' records, which name only the last 16 logs.

**Fix.** A seal whose record is full may hide such writes, so the bucket answers 503 until it has that seal. Seals that the rebuild does not wait for don't count, or a bucket that is busy at another site would never answer.

**Test.** `TestARolledBackSiteDeniesNoObjectHoweverManyLeadersHaveWrittenSince`.

**Cost.** An old bucket now waits at a rolled-back site even if only other sites wrote to it.
