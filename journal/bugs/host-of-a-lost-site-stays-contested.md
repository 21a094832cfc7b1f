# A host whose enrolment was lost with its site is locked out by a second profile, and stays so after that is revoked as the message asks

**Found by:** A model that wrote none of the code, testing claims on host names.

**Promise:** For a contested name, "revoke the wrong key once the sites have met" (docs/security.md).

**Showed as:** A host enrols at a site that is cut off, and that site is destroyed and rebuilt. The host backs up as usual, until an administrator runs `host add` for its name. From then on it exits 12 and
asks for the wrong key to be revoked. It still does after that key is revoked, with all sites healthy. With 81cd221 it is never refused.

**Cause:** The host's certificate names its token, so `Register.rival` judges it although the register has no row for it. `claim` and `overruled` go by `enrolments`, which reads only rows.
So every later claim contests the host, and a revocation does not overrule that.

**Fix:** A site that is shown an enrolled host's certificate, and lacks its entry, records the certificate, as it already did for a renewal. So whatever the claims judge is also known to later claims and revocations.
It does so for a contested host too, which `credential list` then shows. An entry would have been wrong: it would vouch for a host that a stolen node has made up.

**Test:** `TestAHostWhoseEnrolmentWasLostWithItsSiteIsJudgedLikeAnyOther`.

**Cost:** One catalog record for a host that reaches a site ahead of its entry. If `host add` comes before the host has called at any surviving site, the host is contested until the other key is revoked, as the message says.
