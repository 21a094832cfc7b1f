# A mount that failed once to pin a snapshot read it unprotected for as long as it was in use

**Found by** A model that wrote none of the code, testing the host's commands, from the code.

**Showed as** No second call for a pin after one had failed.

**Cause** `Pins.take` kept the entry of a pin that it had not got.

**Fix** The next read asks again, unless the site has denied it or lacks the snapshot.

**Test** `TestAMountAsksAgainForAPinThatItDidNotGet`.

**Cost** None.
