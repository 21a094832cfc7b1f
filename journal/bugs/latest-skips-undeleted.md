# `latest` passed over an undeleted snapshot that was on its way

**Found by** a model that wrote none of the code, testing a record of requests

**Showed as** With one site down and another unaware of the undelete, the restore exited 0 with the snapshot before.

**Cause** Any site's trash outweighed a pending snapshot, since an answer marked only a listed one as undeleted.

**Fix** The answer marks the pending one too. The command fails, and names the newest that can be had.

**Test** `TestAnUndeleteOutweighsAnExpiryWhileTheSnapshotIsOnItsWay`

**Cost** None.
