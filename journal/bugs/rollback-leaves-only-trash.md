# A policy's old verdict hid a dataset's only whole snapshot

**Found by** the simulation, and then by a model that wrote none of the code, testing retention.

**Showed as** a site that listed nothing and a `restore-hosts` that failed, after all sites were rolled back, while the older snapshot was whole in the trash.

**Cause.** An expiry hid a snapshot whether or not its successor still existed anywhere. Only the release looked at that. Damage to the successor at every site did the same, and the snapshot then stayed in the trash until someone forgot one of the two.

**Fix.** A site that has heard from every member undeletes a snapshot that some member has, if a policy expired it and nothing that stands in its place is whole at any member. What an operator has forgotten stays forgotten.

**Test.** `TestASnapshotIsStrandedOnlyIfNothingStandsInItsPlace` and `TestASnapshotComesBackIfItsSuccessorIsLost`.

**Cost.** The leader looks over the pending snapshots after changes, in at most a hundredth of its time. If the successor returns, the older snapshot stays for the seven days that follow any undelete.
