# `restore-hosts` gave a site up for the rest of its run

**Found by:** A model that wrote none of the code.

**Showed as:** Long after the site was back, hosts got older snapshots and were called stale. No recent fix caused it.

**Cause:** A site that failed once was taken off the list for good.

**Fix:** It is tried every five seconds beside the restores, and asked again once it answers.

**Test:** `TestASiteThatWasGivenUpIsAskedAgainOnceItAnswers`.

**Cost:** None.
