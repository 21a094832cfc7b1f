# A host whose enrolment was lost with its site is locked out by a second profile, and stays so after that is revoked as the message asks

**Found by:** A model that wrote none of the code, testing claims on host names.

**Kind:** broken promise

**Promise:** For a contested name, "revoke the wrong key once the sites have met" (docs/security.md).

**Showed as:** A host enrols at a site that is cut off, and that site is destroyed and rebuilt. The host backs up as usual, until an administrator runs `host add` for its name. From then on it exits 12 and
asks for the wrong key to be revoked. It still does after that key is revoked, with all sites healthy. With 81cd221 it is never refused.

**Cause:** The host's certificate names its token, so `Register.rival` judges it although the register has no row for it. `claim` and `overruled` go by `enrolments`, which reads only rows.
So every later claim contests the host, and a revocation does not overrule that.

**How to avoid it:** Give such a host a new profile with `host add`.

**Fix:** None yet.
