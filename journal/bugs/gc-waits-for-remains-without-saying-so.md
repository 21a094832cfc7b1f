# `gc` said to let the site catch up while it waited for another site's disks

**Found by** reading the code, after a model that wrote none of it had pointed at this wait.

**Showed as** the advice "let the site catch up", when a snapshot was damaged at a site in contact that had a node or disk away.

**Cause.** The report did not tell a site that has a snapshot from one that may have its remains.

**Fix.** It names the site whose nodes or disks must return. The wait itself stays, since this site may have the last copy of any chunk that the missing part of the manifest names.

**Test.** `TestACollectionThatWaitsForAnotherSitesDisksSaysSo`.

**Cost.** None.
