# `aws s3 sync` never sent an edit that was made while its PUT waited at a node

**Found by** a model that wrote none of the code, testing with real S3 programs.

**Showed as** a restored file without its edit, after syncs that exited 0. The node had lagged and then relayed the PUT, or had been paused.

**Cause.** [An object was dated by the arrival of its PUT](sync-never-sends-edit-made-during-upload.md) at the node that answered, which was after the client had read the file.

**Fix.** The first node says how long the request has waited there, and the object is dated by that arrival. A PUT that waits in a paused node's socket was still dated late, until [the kernel was asked](../late-requests.md#dates).

**A fix that was undone** dated an object by its signature, up to a minute early, and so mended the paused node too. A second tester showed what a client's slow clock then does. An object was dated before the delete that it followed, so rclone's `--s3-version-at` restored without it. A sync between buckets never copied an overwrite, and `If-Modified-Since` gave 304. A slow clock is commoner than an edit during a pause.

**Test.** `TestARelayedObjectIsDatedByItsArrivalAtTheFirstNode`. `TestAnObjectIsDatedBeforeItsPutWaitedAtAPausedNode`.

**Cost.** None.
