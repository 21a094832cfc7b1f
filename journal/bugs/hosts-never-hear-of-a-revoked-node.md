# A host never heard that a node was revoked

**Found by:** A model that wrote none of the code, listing the limits that were really bugs.

**Showed as:** Whoever had a revoked node's credentials and its address could receive hosts' backups, and set their jobs, for ever.

**Cause:** Revocations are in the catalog, and a host has none.

**Fix:** `credential revoke` signs a notice for each node with the administrator's own key. Sites keep it, and hand it to each host that lacks it when a backup begins or its agent polls. The host checks it, keeps the key in its cache, and refuses that node in every handshake.

A list that nodes send on their own word would be simpler. But a thief could then name all the other nodes, and each host that met him once would talk only to him. Only the recovery kit makes an administrator of the whole mesh, so no node can sign a notice.

**Test:** `TestAHostRefusesANodeOnceItHasHeardOfItsRevocation` in `test/security`.

**Cost:** A Raft command of format 7. A node that was revoked earlier needs the command again. A host that has reached no sound node since, or has lost its cache, still does not know. The thief can still compute the secrets of the bucket keys that the node has seen.
