# A snapshot waited for a site whose transfers hung, although a healthy site had it

**Found by** the simulation, and shown on real processes by a model that wrote none of the code, testing the links.

**Showed as** a snapshot that arrived over a minute late on a path that lost only large packets. In the simulation, about one seed in 25 with a hung site never converged.

**Cause.** Only small probes could end a call early, and they passed. A plan then waited five minutes, and a segment 20 s and more, after which the same link could take it again.
Each new try also claimed its chunks again, so that a snapshot which shared them kept waiting. Two earlier mends had shortened waits without asking whether bytes arrived.

**Fix.** `wan.Watch` ends a plan, a segment or the wait for a push once the link has brought no bulk at all for 5 s. The time doubles with each try, since a sole holder may only be slow to begin.
For 30 s such a link gets only what no other has, and its tries claim nothing.
The first idea was to go by the client's reads. But the kernel wakes a bulk reader only for a whole batch, which takes half a minute on a very slow link, so the kernel's own time of the last data counts too.

**Test.** `TestARequestThatHangsMovesToAnotherHolder` and `TestATransferEndsOnlyWhenNothingAtAllArrives`. With `--world transfers --faults hang`, 6 seeds of 150 failed before, and none of 250 after.

**Cost.** A plan whose first page takes a holder over 5 s, on an otherwise idle link, is begun again, which at most doubles its time. A single request that hangs among others that flow still waits for its own deadline.
