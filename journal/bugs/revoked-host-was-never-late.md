# A revoked host was never late

**Found by:** A model that wrote none of the code, playing an administrator.

**Showed as:** After the first step of the manual's answer to ransomware, a host that nobody enrolled again had no finding.

**Cause:** `report` guessed that a revoked host was gone for good.

**Fix:** It becomes `late` like any other, as do its buckets, until `expect HOST --never` says that it is gone.

**Test:** `TestARevokedHostIsLateUntilItIsExpectedNever`.

**Cost:** Scrapping a host takes that second command.
