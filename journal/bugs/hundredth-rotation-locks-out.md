# The hundredth administrator in a line was refused, with the hosts that they added

**Found by** a model that wrote none of the code, testing access.

**Showed as** exit 0 for `operator add`, and exit 12 for the new profile.

**Cause.** The walk up the issuers gave up after 100 steps, and answered that the credential was revoked.

**Fix.** It goes on until it meets a key again.

**Test.** `TestALongLineOfAdministratorsIsAccepted`.

**Cost.** Each call reads three records for each generation.
