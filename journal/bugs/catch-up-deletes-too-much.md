# The first fixes to `restore-hosts` took more for deleted than was

**Found by** a model that wrote none of the code.

**Showed as** five finds. A repeated run removed files that the newer backup had excluded, those of a disk that was not mounted that night, and an image in use. A read-only folder stopped the removal. And a site that lagged brought a wildcard's old names back.

**Cause.** The fixes had a rule of their own for what was deleted: whatever the newer snapshot lacks. Jobs were merged by each site, and not where all sites' answers meet.

**Fix.** `Layer.Deleted` goes by the rules that layers already have for partial folders and unseen disks, and serves both fixes. Removal asks whether a disk is in use, opens read-only folders, and goes on after an error. A file that could not be removed is reported only by that run.

**Test.** `TestAsAnAdministratorWould/restore-hosts-one-night` and `/restore-hosts-unmatched-disk`. The image, the read-only folder and the lagging site were checked only by the finder's scripts.

**Cost.** None.
