# An interrupted `credential revoke`, `node drain` or `disk remove` undid a later command

**Found by** a model that wrote none of the code, testing a record of clients' requests.

**Showed as** a host's new profile that was revoked, and a node that was drained again after `--undo`, when a paused node woke.

**Cause.** These requests don't say what their command had seen, and the node [began them although their callers had gone](interrupted-backup-becomes-latest.md).

**Fix.** The same check, which every call passes. It left the same gap, until [the rule for late requests](../late-requests.md).

**Test.** `TestACallThatItsCallerHasGivenUpIsNotBegun`.

**Cost.** None of its own.
