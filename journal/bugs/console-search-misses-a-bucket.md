# A search for `s3://NAME` found nothing

**Found by** a model that wrote none of the code.

**Showed as** an empty list, although the list writes a bucket so.

**Cause.** The search knew only `HOST/NAME`.

**Fix.** It matches both.

**Test.** `TestASearchFindsARowAsTheListWritesIt`.

**Cost.** None.
