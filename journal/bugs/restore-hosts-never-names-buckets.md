# `restore-hosts` said nothing of hosts' buckets

**Found by** a model that wrote none of the code.

**Showed as** "1 restored, 0 failed" for two hosts, of which one backed up only to a bucket.

**Cause.** The command looked only at datasets of files.

**Fix.** It names each bucket of the hosts that match. Only the program that wrote a bucket can restore from it.

**Test.** `TestTheBucketsOfTheHostsAreNamed`.

**Cost.** None.
