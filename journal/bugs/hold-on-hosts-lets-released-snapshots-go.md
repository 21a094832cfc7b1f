# A hold on hosts let released snapshots go

A model that wrote none of the code found it.

- **How it showed.** A cut-off site forgot and released snapshots that only it had. After the cut every site knew of the hold, and all freed them.
- **Cause.** Only a site that had the snapshot undeleted it, and only as its own trash period ended.
- **Fix.** Any site that can undelete the snapshot does so in place of releasing it, since no site frees its copy before then. From format 7 on the release itself checks that too. When a hold arrives, a site also undeletes what it has released and still has. `hold` names what every site had released.
- **Test.** `TestAHoldOnHostsSavesWhatASiteHasReleased`.
- **Cost.** A lost snapshot of a held host that was in the trash is listed as lost again. Each change of the holds reads the released snapshots once.
