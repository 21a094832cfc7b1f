# An enrolment that was repeated amid others had two entries in the audit log

**Found by** `TestCrowd`, on a very busy machine.

**Showed as** 200 hosts had 203 entries.

**Cause** The change that has the log follow every certificate. A slow call is also made at a second node, and the log drops a repeat only if it is its caller's last entry. Hosts that share a token are one caller.

**Fix** A token's enrolment of a key that is already registered adds the certificate, and no entry.

**Test** `TestAnEnrolmentThatIsRepeatedAmidOthersIsAuditedOnce`.

**Cost** None.
