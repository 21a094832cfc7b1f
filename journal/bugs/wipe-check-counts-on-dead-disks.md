# A site that could not read its copies cleared another for a wipe

**Found by** a model that wrote none of the code, testing an administrator's tasks.

**Showed as** nothing under `ONLY THERE` at a site that had lost three of four disks. After the wipe, the snapshot was gone.

**Cause.** `ONLY THERE` counted what the site did not list, and so always relied on its own copies.

**Fix.** While a site can't read all its data, every snapshot that it lists counts as only at each other site.

**Test.** `TestASiteThatCannotReadItsCopiesClearsNoOtherForAWipe`.

**Cost.** The number is then an upper bound. Ask a sound site for the true one.
