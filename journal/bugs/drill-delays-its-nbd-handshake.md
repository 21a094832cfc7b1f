# The drill's reader of served disks delayed its handshake

**Found by** the simulation.

**Showed as** EOF in seed 5 of the simulation's world `images`.

**Cause.** The reader connected, forgot the snapshot, and only then began the handshake. The site was down, so the forget took a minute, and the server had rightly dropped the silent client.

**Fix.** The reader shakes hands at once, as real clients do. Every read still comes after the forget.

**Test.** That seed.

**Cost.** None.
