# An unseen disk hid that a site can't read its data

**Found by** the full CI.

**How it showed.** A site started with all its disks away. `site lost` warned only that the site had not seen a disk since it started, and no longer that it can't read all of its data. It still said that it is not known whether snapshots are lost.

**Cause.** The answer had room for one reason, and the unreadable data was named only if there was no other. Commit 66cb66f3 added the unseen disk as a reason, which holds whenever a disk is away at a start.

**Fix.** `noteUnconfirmed` adds the unreadable data to any other reason. Beside another reason, it names a second site only if that has answered, since a silent one may well read its data.

**Test.** `TestNoSiteCountsOnCopiesWhoseDisksAreAway` in `test/e2e`, unchanged.

**Cost.** A longer warning.
