# A prune that ran while a link healed ruined a backup, with no clash

**Found by** a model that wrote none of the code.

**Showed as** a confirmed restic backup that could not be restored, at two healthy sites. It had been made during a cut, and arrived at the other site after a prune there had listed the snapshots.

**Cause.** The merge dropped nothing. The prune's deletes came after it, but had been decided before.

**Fix.** A merge is a clash if one side has a lock of restic that the other has not seen, and gets a snapshot or a lock of that repository. Both states are then held as restore points.

Putting the merge off until the lock is gone would give no false alarm, but a lock that restic has left behind would keep the sites apart.

**Test.** `TestABackupThatAppearsUnderResticsLockIsAClash`.

**Cost.** Locks are encrypted, so that of a backup or a restore raises the warning too. A merge that has such keys compares the lists twice.
