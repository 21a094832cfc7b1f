# A `forget` that moved to another site between its two calls could exit 0 and forget nothing

**Found by** A model that wrote none of the code, testing the core, from the code.

**Showed as** No error from `api.Forget` for a snapshot that the site had not heard of.

**Cause** The command finds the IDs at one site, and keeps them if it has to go on at another. `Catalog.Forget` passes over IDs that it does not know.

**Fix** The site refuses a forget, hold or undelete that names such a snapshot, before it proposes anything.

**Test** `TestASiteChangesNoSnapshotThatItHasNotHeardOf`.

**Cost** If the reply is lost and the snapshot is freed before the command repeats the call, it exits 1 although it has worked. Its message says that the snapshot may have been freed.
