# `aws s3 sync` never sent an edit that was made while its PUT waited at a node

**Found by** a model that wrote none of the code, testing with real S3 programs.

**Showed as** a restored file without its edit, after syncs that exited 0. The node had lagged and then relayed the PUT, or had been paused.

**Cause.** [An object was dated by the arrival of its PUT](sync-never-sends-edit-made-during-upload.md) at the node that answered, which was after the client had read the file.

**Fix.** An object is dated by its request's signature, but at most a minute before its arrival, and never after that. A presigned URL says nothing of when it was used, and still goes by its arrival. Passing the first node's time along would have mended only the relay.

**Test.** `TestAnObjectIsDatedFromWhenItsRequestWasSent`.

**Cost.** A client with a slow clock dates its objects up to a minute early, which `If-Modified-Since` then goes by. The order of versions, locks and `bucket open --before` still go by the site's clock.
