# Absent disks were answered with 403 QuotaExceeded

**Found by** a model that wrote none of the code. Programs gave up on writes that would have worked a moment later. Reads got 500.

**Cause.** A site that lacks disks refuses with the code of a full one, which sends hosts on to another site.

**Fix.** That refusal carries `stripe.ErrNoDisks`, which S3 answers with 503, as it now does a chunk that is out of reach. The code stays, since hosts of release 0.4 fail over on it.

**Test.** `TestClientsAreToldToRetryWhileDisksAreAway`.

**Cost.** None.
