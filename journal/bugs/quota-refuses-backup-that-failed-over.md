# A backup that is well within its quota is refused at the second site after the first has died under it

**Found by:** A model that wrote none of the code, testing quotas.

**Promise:** A host that fails over may back up to another site, and a quota counts sizes after deduplication (docs/monitoring.md).

**Showed as:** Under a quota of 100 MB, a host has 70 MB of new files and 60 MB that another host has saved. Its backup is broken off after about 45 MB, and the site dies. The other site takes
all 70 MB and then refuses the commit, also when it is run again. It is saved without the first try, without the files that add nothing, or with 81cd221.

**Cause:** `ledger.settle` takes all that a backup reuses for data of its host's unfinished attempts, now also of those at other sites. That data never reached this site, and the backup has sent it
again, so it is charged twice.

**Fix** A backup takes over from an attempt at another site only if that was refused for the quota, or has its own key. The fault came from sharing attempts between sites.

**Test** `TestABackupThatFailsOverIsNotChargedForWhatItLeftBehind`.

**Cost** A host that breaks a backup off and goes on at another site is not charged for what had crossed by then.
