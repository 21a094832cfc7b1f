# Running hosts that `credential revoke --enrolled` has locked out are never `late`, and no alert fires.

**Found by:** A model that wrote none of the code, testing revocation and the report.

**Promise:** `report` flags a host whose newest backup is too old, and the alerts fire for even one. Only the revocation of a host itself ends that: one that went with its node or issuer should be backing up.

**Showed as:** An administrator had added a host. After `credential revoke admin ada --enrolled`, which the manual gives for a stolen profile, the host's backups exited 12. `report` had no finding for it, and the metrics counted no late host. A host that is locked out with the node that signed it is `late`.

**Cause:** `JudgeHosts` in `internal/observe/report/hosts.go` tells the two apart by `RevokedItself`. But `planRevocation` in `internal/admin/access/revoke.go` lists each host that the site knows to descend from the issuer, and `revoke` enters each under its own key, just as `credential revoke host` does.

**Fix** A host that goes only with its issuer is entered like one that goes with its node, and not as revoked by name.

**Test** `TestRevokingAnAdministratorEndsWhatTheyIssued`.

**Cost** Hosts that a thief made up stay in `report` until they are revoked by name.
