# The kit knew only the founding nodes

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Showed as:** After one site had got new machines, another could not be rebuilt from the kit, and a new administrator's profile reached no node of the first.

**Cause:** `node add` recorded nothing in `recovery/mesh.toml`.

**Fix:** `node add` and `node replace` record the addresses of all the site's later nodes there, as `joined`. New profiles, and the folders of other sites' nodes, name those first. The address of a removed node stays until the next such command, and costs only an attempt.

**Test:** `TestTheKitFollowsANodeThatWasAdded`.

**Cost:** Offline copies of the kit must be renewed after `node add`. A kit learns of nodes that an earlier release added only at the next `node add` or `node replace`.
