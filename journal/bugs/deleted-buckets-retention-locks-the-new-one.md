# A deleted bucket gave its Object Lock to the one that took its name

**Found by** a model that wrote none of the code, testing buckets.

**Showed as** a plain bucket with a year's default retention in compliance mode, after its name was deleted on both sides of a cut and made again on one.

**Cause.** A bucket's settings were added up from all its setups, including those that only record its removal.

**Fix.** Removed setups count only if there is no other, as when an object that was written apart brings the bucket back.

**Test.** The seeded histories of `internal/buckets/seals`, in "making the bucket again".

**Cost.** It takes effect once the site has format 5. Locks that were already given stay.
