# A host stayed `failed` after a mistyped path was corrected, with no reason given

**Found by** a model that wrote none of the code.

**Showed as** a failure beside a newer backup, for 26 hours.

**Cause.** Other paths make another job, and only a job's own success ends its failure. The site can't tell a corrected job from a second one.

**Fix.** The failure stays, since hiding a real one is worse. `report` and the console say why, and when it ends.

**Test.** `TestTheConsoleExplainsItself`.

**Cost.** None.
