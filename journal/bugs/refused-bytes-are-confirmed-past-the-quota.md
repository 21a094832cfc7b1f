# Bytes that a quota had refused were confirmed by a second upload

**Found by** a model that wrote none of the code. With all uploads begun in time, a host stored 60 MiB under a quota of 4 MiB.

**Cause.** An upload that added nothing was not checked again, though it rested on the remains of a refused one.

**Fix.** Every body is checked again once it is stored, and pays for what it may have reused of refused bytes.

**Test.** `TestBytesThatAQuotaRefusedAreNeverConfirmedForFree`.

**Cost.** One more call to the leader for an object that adds nothing, if its host has a quota.
