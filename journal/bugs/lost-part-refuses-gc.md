# A lost part of an unfinished upload made `gc` fail

**Found by** the drill, seed 430854.

**Showed as** a `gc` that exited 1 and freed nothing, after rot had taken the list of a part's chunks. That could last the week for which an upload is kept.

**Cause.** Uploads had a rule of their own, which kept all packs of their host, and gave up if the pack table could not name those or a lost pack was returning.

**Fix.** Such a part gets [the shield of a lost manifest](lost-locked-snapshot-keeps-garbage.md), so later garbage goes.
Collection still keeps everything while a lost pack returns, and for a confirmed write that is not yet sealed. It then ends as it does for a missing manifest, and reports why.

The new test also showed that a site without format 5 tried to record shields, so that `gc` failed beside any lost manifest during an upgrade. It no longer tries.

**Test.** `TestCollectionGoesOnBesideALostListOutsideAnySnapshot` and `TestALostManifestDoesNotStopCollectionDuringAnUpgrade`.

**Cost.** None. The packs that the part may need still stay until the upload ends, as `internal/snapshots/collect/lost_part_test.go` shows.
