# One backup whose input hung kept a site from freeing other hosts' data

**Found by** a model that wrote none of the code, testing access.

**Showed as** garbage that stayed at 100% of the site's data through 90 s of `gc`, beside a dump whose command wrote nothing.

**Cause.** A backup's upload is dropped if the site has its chunks, in any pack. Nothing recorded which, so a pin kept every pack that was condemned after it began, for up to 72 hours.

**Fix.** Each node remembers the packs in which it found a running backup's uploads. After condemning packs, collection asks every node, and keeps only those. Having the host report them was dropped, since it must not learn what the site already had.

Where the site can't know, the pin still keeps all: if a node is down, or has restarted, come or gone since the backup began, or if the backup resumes from earlier receipts. Packs that were written after the backup began also wait for its end.

**Test.** `TestABackupThatHangsKeepsOnlyTheGarbageThatItReliesOn`.

**Cost.** A node holds a number for each pack that a running backup reuses. Pins have a new, optional field.
