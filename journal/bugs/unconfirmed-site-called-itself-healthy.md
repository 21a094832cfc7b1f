# A site that came back during a cut called itself healthy, and then refused S3

**Found by** [the drill](../core-recording.md), at seed 430854.

**Showed as** `Site a is healthy.` at a site that had been rolled back, and 503 for a read 1.7 s later, when another site had told it so.

**Cause.** After four seconds of silence the site took "can't tell" for "nothing is lost".

**Fix.** `status` has a third answer. Until every member that has ever run has answered since the last cold start, it says `NOT YET CONFIRMED` and what may follow, and `--json` names those sites under `unconfirmed_by`. A site that is healthy and confirmed starts no rebuild.

**What stays, and why.** The 503 is needed: the site may lack writes that it has confirmed.
The field `healthy` stays true meanwhile. A site that was rolled back has the very disks of one that lost power at that earlier moment, so it would have to be false after every power cut during a cut of links, until the links return. Scripts for 0.6 wait for it after a restart, and would hang.
`report`, the console, the metrics and the drill go by that field, so the drill can still flag such a read. Its checker was not changed.

**Test.** `TestASiteThatCameBackCutOffSaysThatItIsNotYetConfirmed` and `TestASiteThatMayHaveBeenRolledBackIsNotCalledHealthy`.

**Cost.** A script that looks for the words "is healthy" does not find them at such a site.
