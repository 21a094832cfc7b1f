# A backup of another job stood in for a lost replacement

**Found by** a model that wrote none of the code, testing retention.

**Showed as** a whole dump that stayed in the trash after the next one had rotted, because `/etc` had been backed up since.

**Cause.** Releases and rescues took any descendant for a replacement. Only policies asked for the same job and no new flaw.

**Fix.** All of them call `catalog.Objection`.

**Test.** `TestOnlyAReplacementStandsInForALostSuccessor`.

**Cost.** A site that lacks a successor walks its descendants. The rule begins with format 5, since all nodes must apply the log alike.
