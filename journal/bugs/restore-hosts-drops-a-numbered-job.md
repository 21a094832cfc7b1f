# `restore-hosts` did not name a monthly job of `/data2` beside a nightly one of `/data1`

**Found by** a model that wrote none of the code.

**Showed as** exit 0 and no warning.

**Cause.** Paths that differ only in digits were taken for one job with a date.

**Fix.** That also takes a recent single run under such a path, or many single runs.

**Test.** `TestAsAnAdministratorWould/restore-hosts-numbered`.

**Cost.** None.
