# No alert fired for a host whose snapshots were all in the trash

**Found by** a model that wrote none of the code.

**Showed as** no rule that read `in_trash`. `MeshvaultHostsNeverSeen` also stayed silent while one site had not heard of the host.

**Cause.** The first was left out, and the second took the least of all sites.

**Fix.** `MeshvaultHostsNeedALook` covers `in_trash`, and one site is enough for a host that was never seen.

**Test.** `HostsInTrash` and `HostsNeverSeen` in `alerts_test.yml`.

**Cost.** A site that is cut off for 26 hours, from before a host's first backup, raises the second.
