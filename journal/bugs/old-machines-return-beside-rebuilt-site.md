# When the old machines of a rebuilt site came back on, backups that were confirmed there were not copied, while every site said healthy

**Kind** wrong answer

**Status** fixed

**Found by** a model that wrote none of the code, testing the operator's tools

**Promise** Sites copy every snapshot among themselves with no command, and list the same snapshots within ten minutes once links work.

**Showed as** A site is given up and rebuilt at new addresses with `kit rebuild-site`. Then power returns to its old machines. Hosts that have yet to run `credential renew` backed up there with exit 0. Some of their snapshots reached the other sites and some did not. `status` said healthy at the old machines, at the new ones and at the other site.

**Cause** `kit rebuild-site` keeps the site's name and key and ended nothing, so both sets of machines were accepted as that site. Their records merge, but a site has one list of addresses and one claim for each snapshot. Each set announced its addresses over the other's and corrected the other's claims, so the others asked the wrong one for data.

**Fix** Each rebuild has a number that only grows, which the new machines announce with their addresses. Machines that hear of a later number at none of their own addresses stand down (`internal/snapshots/catalog/machines.go`). They refuse backups, holds and other sites' calls, and write no more acknowledgements, claims or releases. They offer each snapshot that no other site lists, and the others fetch it from them as from a retired site. Their `status` says when they can be stopped. The new machines open a fresh log if the old ones had closed theirs. A further `kit rebuild-site` makes either set the site again.

A first attempt only named the two sets as a problem in `status`. That remains for sets with the same number, such as copies of one site's disks, or a site that an earlier release rebuilt.
The catalog alone cannot say which set is the old one: from the old machines, a rebuild looks the same as their own rollback past a change of nodes.

**Test** `TestTheOldMachinesOfARebuiltSiteHandOverAndStandDown` in `test/e2e`, and `TestEachRebuildIsLaterThanTheLast` in `internal/kit`.

**Cost** `node.toml` and the kit gain `rebuilt`, which earlier releases do not read. The catalog keeps a small setting for good for each snapshot that was offered. The new machines say for a moment that they were rolled back whenever the old ones write a record. A limit for one link does not apply to what is fetched from old machines, though one for the whole site does. Old machines that reach no other site cannot know, and take backups until they do.
