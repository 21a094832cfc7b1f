# A node that was revoked by a key that the site did not know was never refused

**Found by** a model that wrote none of the code, testing access.

**Showed as** exit 0, while the node stayed up and what it had signed went on working.

**Cause.** A bare key was filed with hosts and operators, and nodes are looked up in another topic.

**Fix.** A bare key goes into both. The script's set-up needed `site is-new`, since a site that starts cut off now waits; with that it says RIGHT.

**Test.** `TestANodeIsRevokedByItsKeyWhereItIsUnknown`, and `TestANodeIsRevokedByItsKeyAtASiteThatIsCutOffFromIt`. Both demand that the node is listed as revoked, and is not up.

**Cost.** None.
