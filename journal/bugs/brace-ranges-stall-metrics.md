# Expectations with ranges in braces made /metrics outlast Prometheus's timeout

**Found by** A model that wrote none of the code, testing access.

**Showed as** A scrape of 1,200 hosts took over 20 s.

**Cause** Each match expanded and compiled the thousand patterns again.

**Fix** Package `glob` keeps what it has compiled lately, which serves expectations, quotas and policies alike.

**Test** `TestAPatternCostsLittleHoweverItIsWritten`.

**Cost** Up to 64 MB of memory.
