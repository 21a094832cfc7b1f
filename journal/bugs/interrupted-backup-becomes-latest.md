# An interrupted backup became `latest` when a paused node woke

**Found by** a model that wrote none of the code, testing a record of clients' requests.

**Showed as** `dump latest` giving older bytes than the last confirmed backup had. The first run's commit had waited in a paused node's socket, and was ended by Ctrl-C.

**Cause.** A node began every call that it found in a socket, and learned only from its next heartbeat that the caller had gone. A snapshot's order is given when its commit is applied.

**Fix.** Before the handler of a host's or an operator's call begins, the node asks the kernel whether the caller has hung up. A node that is paused in the middle of a commit, or that never hears the caller hang up, can still commit late. That was left to [the rule for late requests](../late-requests.md).

**Test.** `TestACallThatItsCallerHasGivenUpIsNotBegun`.

**Cost.** One system call for each call of a host or an operator.
