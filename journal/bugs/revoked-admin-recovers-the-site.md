# A revoked administrator restarts a site from a node that missed the revocation, restores files, and discards the backups confirmed since

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Kind:** security

**Promise:** A revocation holds at once within a site. Only `status`, `/metrics` and the overviews of the console answer at a node that cannot catch up (docs/security.md).

**Showed as:** s0-3 is down while ada is revoked and a host backs up. After a power cut s0-3 is the first to start. With the revoked profile, `node recover --without s0-1,s0-2` exits 0 and a restore succeeds. When the other two start, they join the recovered site, which is healthy and does not list the confirmed backup.

**Cause:** `Log.intercept` in `internal/admin/audit/calls.go` leaves out `vetAfresh` for a `RecoverRequest`, so the caller is judged by the old state of one node. That state then becomes the state of the site. Recovery from a minority asks for nothing more, such as the kit.

**Fix:** A minority cannot know of every revocation, so no check of the profile alone can be right. If the missing voters could have committed something by themselves (`needsKit`),
the request must carry a signature of the kit's root key over the caller's key, the site and the names. The node that founds the epoch applies that rule to every membership that may be in force, not only the one that takes the request.
Any recovery first asks every node in reach whether it refuses the caller, and checks the caller again once the site runs.
A revocation that is only in the unapplied log of a survivor [needs the kit too](revocation-in-unapplied-log-at-recover.md).

**Test:** `TestARevokedAdministratorCannotRecoverASiteFromANodeThatMissedIt` and `TestALoneNodeIsRecoveredWithTheKit` in test/security, `TestOnlyARecoveryWithoutMostVotersNeedsTheKit`, and a case of `TestWhoMayFoundAnEpoch`.

**Cost:** A recovery without most voters needs `--kit`, unless the profile lies in the kit's folder.
