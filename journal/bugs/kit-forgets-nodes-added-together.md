# Of nodes that are added before any of them starts, the kit keeps only the last, so `kit rebuild-site` later writes folders under names that the nodes refuse

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Promise:** The kit records the address of an added node (docs/runbook.md), and `kit rebuild-site` keeps the names of the nodes (CHANGELOG.md, docs/disaster.md).

**Showed as:** `node add` is run for s0-4, s0-5 and s0-6, and then all three are started. The founders are drained and removed with `--kit`. The kit now lists s0-6 alone. A profile from `kit admin` cannot reach the site while that one node is down. `kit rebuild-site` with three addresses writes s0-1 to s0-3, and each node exits because its data folder belongs to another. With no addresses it writes folders for the removed machines.

**Cause:** `writeNode` in `internal/cli/node.go` gives `Kit.NoteNodes` the running members and the one new node, and that replaces `Present` and `Joined`. A node that was added but has yet to start is no member. `node remove --kit` does not refresh the list.

**Fix** The kit keeps a node that it has noted until the site reports it as removed, or another node has its name or address. `node remove --kit` also takes out one that never joined.

**Test** `TestNodesThatHaveYetToStartStayInTheKit`.

**Cost** A node that is added and never started stays in the kit until it is removed.
