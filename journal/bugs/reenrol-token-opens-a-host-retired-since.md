# A `--reenrol` token enrolled a host that was retired after the token was written

**Found by:** A model that wrote none of the code.

**How it showed:** A machine with the token enrolled under the retired name, and restored its backups.

**Cause:** Retirements were looked at when the token was made, and not when it was used. It has been so since such tokens began.

**Fix:** The enrolment's own Raft entry refuses a name whose retirement stands, from format 7 on. A site that has not heard of the retirement can't know.

**Test:** `TestATokenDoesNotEnrolAHostThatWasRetiredSince`.
