# A revoked profile restored files at a site that was put back on older disks

**Found by** a model that wrote none of the code, testing the operator's tools.

**Showed as** a restore by a restorer whom that site had already refused, while the site was out of contact.

**Cause.** Revocations were only in the catalog, which went back with the data disks.

**Fix.** Each node also keeps them in `revoked.txt` beside `node.toml`. It writes that twice a second if there is news, and before it confirms a revocation or refuses a credential. From its start it obeys the file, and it enters again what its site has lost, so a revocation that no other site had heard of survives too.

If the file goes back as well, no fix is possible. The site is then, byte for byte, one that lost power at the time of the copy, and whose peers have since been destroyed. That one must restore for the same profile, since users restore from any surviving site. Waiting for an administrator's consent does not help: the administrator may be the one who was revoked, and every site would stop restoring after a power cut during a partition.

**Test.** `TestARevocationOutlastsOlderDataDisks`.

**Cost.** A node reads through the revocations twice a second while the catalog changes. A site that is rebuilt on the same machines signs them anew. A node whose folder is read-only keeps no file, and says so in its log.
