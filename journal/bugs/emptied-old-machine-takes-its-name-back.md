# A replaced machine that comes up with an empty data folder takes its name back, and its replacement is refused from then on

**Found by:** A model that wrote none of the code, testing the replacement of machines.

**Promise:** Once a replacement has joined at a new address, the old machine is refused until you run `node replace` with the old address (docs/runbook.md).

**Showed as:** s0-2 was replaced at a new address, and its old machine was switched on again with an empty data folder, as after a repair of its flash. When the replacement was stopped for ten seconds, the old machine joined as s0-2.
The replacement, which has the shards, was then told "this machine has been replaced", and stayed out even after the old one was switched off. `status` said healthy meanwhile. A power cut after which the old machine is up first does the same.

**Cause:** `membership.ousts` (`internal/site/consensus/membership.go`) matches the old address together with the old disk's ID. An empty folder has a new ID, so `serveJoin` takes the machine for a further replacement, and `ousting` notes the real one.

**Fix** A replaced machine is known by its name and address, whatever its disk. Only the member's own disk may come back there unasked.

**Test** `TestAReplacedMachineStaysOutUntilItIsAskedBack`.

**Cost** An empty node that a rebuild puts at an address from which it was once replaced needs `node replace`, as its log says.
