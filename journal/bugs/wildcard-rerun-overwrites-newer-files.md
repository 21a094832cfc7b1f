# A repeated `restore-hosts` overwrote a disk's newer files, which were the only copy

**Found by** a model that wrote none of the code.

**Showed as** night 1's file over night 2's, after the site that had night 2 was lost.

**Cause.** A wildcard missed the disk on night 3, so nights 2 and 3 were both restored. The target's note took night 3 for night 2's replacement all the same, and forgot night 2.

**Fix.** A snapshot that is needed beside a newer one of its wildcards gives way only to its own job.

**Test.** `TestAsAnAdministratorWould/restore-hosts-unmatched-again`.

**Cost.** None.
