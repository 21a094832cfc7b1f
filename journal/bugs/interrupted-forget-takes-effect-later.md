# A `forget` that was stopped with Ctrl-C took effect later, over a confirmed `undelete`

**Found by** a model that wrote none of the code, testing a record of clients' requests.

**Showed as** a snapshot that went to the trash when a paused node woke.

**Cause.** The request named snapshots, and so also expired an undelete that came after it.

**Fix.** `forget` and `hold --remove` name the commits, undeletes and holds that they saw, and the log refuses them if there is a later one. A command that is still running then looks again. Ending the run on an interrupt was rejected, since a command that is killed can't do that.

**Test.** `TestARequestThatComesLateUndoesNothing`.

**Cost.** None.
