# Founding sites that have all lost their data call themselves healthy while empty, if the site that was added later is cut off

**Kind** wrong answer

**Status** open

**Found by** a model that wrote none of the code, testing the operator's tools

**Promise** A site that starts empty is rebuilding, and unhealthy, until it has heard from every other site and has their snapshots. Its lists carry a warning meanwhile.

**Showed as** Two sites found a mesh, and a third is added. The first two start on empty data folders with their own node folders, while the third, which has the only copies, is cut off. Within seconds both say healthy, with no warning and no word of the third site. `site lost` says that no snapshot is lost. So the guide to disaster day lets the operator take the third site down. They catch up once it makes contact.

**Cause** A founder's `node.toml` names only the founders, and `last-run.json` (`internal/config/lastrun.go`) notes only whether there were other sites, not which. The two hear from each other, and so from every member that they know of.

**Right result** A node notes the names of the mesh's members, and an emptied site waits for them all.

**How to avoid it** Write new folders with `kit rebuild-site`, from a kit that knows the added site.

**Test** `test/known/operator/emptied-founding-sites-forget-added-site.py`
