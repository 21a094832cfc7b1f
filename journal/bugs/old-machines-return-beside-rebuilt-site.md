# When the old machines of a rebuilt site come back on, backups that are confirmed there are not copied, while every site says healthy

**Kind** wrong answer

**Status** open

**Found by** a model that wrote none of the code, testing the operator's tools

**Promise** Sites copy every snapshot among themselves with no command, and list the same snapshots within ten minutes once links work.

**Showed as** A site is given up and rebuilt at new addresses with `kit rebuild-site`. Then power returns to its old machines. Hosts that have yet to run `credential renew` back up there with exit 0. Some of their snapshots reach the other sites and some do not, which differs from run to run. `status` says healthy at the old machines, at the new ones and at the other site. `site lost` is empty, or lists those snapshots although they are whole, so the operator is led to forget them or to wipe the only copy. The guide to disaster day does not say to keep the old machines off or to revoke them.

**Cause** `kit rebuild-site` keeps the site's name and key and ends nothing, so both sets of machines are accepted as that site. Their records merge, but a site has one list of addresses (`NodesTopic` in `internal/snapshots/catalog/members.go`) and one claim for each snapshot. Each set announces its own addresses over the other's (`announce` in `internal/mesh/gossip/gossip.go`), so the others may ask the wrong one for data. Nothing notices that two logs of one site grow at the same time.

**Right result** The superseded machines refuse backups and say why, as a retired site does, and the others fetch what only they have. At the least, `status` names the two as a problem.

**Tried** Only the least is done. A site whose present log has been closed by another log of its own name has a twin, and `status` calls that a problem (`TestASiteNoticesOtherMachinesThatRunUnderItsName`).
Both sets of machines still take backups, and the others may not copy them. A fix needs a rule for which set is the old one, and claims and addresses for each set.

**How to avoid it** Keep the old machines off the network once the site is rebuilt, and run `credential renew` on its hosts.

**Test** `test/known/operator/old-machines-return-beside-rebuilt-site.py`
