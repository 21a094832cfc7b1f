# Founding sites that have all lost their data call themselves healthy while empty, if the site that was added later is cut off

**Found by** a model that wrote none of the code, testing the operator's tools

**Promise** A site that starts empty is rebuilding, and unhealthy, until it has heard from every other site and has their snapshots. Its lists carry a warning meanwhile.

**Showed as** Two sites found a mesh, and a third is added. The first two start on empty data folders with their own node folders, while the third, which has the only copies, is cut off. Within seconds both say healthy, with no warning and no word of the third site. `site lost` says that no snapshot is lost. So the guide to disaster day lets the operator take the third site down. They catch up once it makes contact.

**Cause** A founder's `node.toml` names only the founders, and `last-run.json` (`internal/config/lastrun.go`) notes only whether there were other sites, not which. The two hear from each other, and so from every member that they know of.

**Fix** Each node notes the other members in `last-run.json`, with their keys. An empty site waits for those as for the ones in `node.toml`.

**Test** `TestEmptiedFoundersWaitForASiteThatWasAddedLater`.

**Cost** Founders whose notes are lost too, and whose folders are from before the site was added, still cannot know of it.
