# Revoking hosts by a pattern exited 0 and revoked nothing, while the first site was rebuilding

**Found by:** A model that wrote none of the code.

**How it showed:** The command printed an empty table, and the hosts went on reading their backups.

**Cause:** The list of hosts came from a complete site, and the revocations went to the empty one. Its "not found" was taken to mean a host that only administrators back up. No recent fix caused it.

**Fix:** A site without its catalog revokes what it knows of a name, and then answers that it is rebuilding, so the command goes on to the next site. The command accepts "not found" only for a host that the same site lists.

**Test:** `TestASiteWithoutItsCatalogDoesNotCallAHostRevoked`.

**Cost:** A revocation by name waits up to six seconds at a site that has just started.
