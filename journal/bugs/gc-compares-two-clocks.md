# An operator's wait was counted by two nodes' clocks

**Found by** the drill, seed 430852.

**Showed as** a third leader that waited again for other sites, pins and manifests, 16 s in all, for an operator who had already waited 40 s.

**Cause.** The node that took the request sent its time of day, and the leader subtracted that from its own. The drill gives each node a wrong clock. With the error the other way, a collection waited for nothing.

**Fix.** The request carries its age. It also has an ID, by which a new leader knows that the marks were begun for it, and goes on with them.

**Test.** `TestAnOperatorsWaitDoesNotDependOnTheNodesClocks`, `TestANewLeaderGoesOnWithTheMarksThatWereBegunForTheSameOperator`.
