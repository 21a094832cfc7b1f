# A stolen administrator's profile could forget the floor's snapshots

**Found by** a model that wrote none of the code, listing the manual's promises.

**Showed as** a floor that was called a defence against such a profile, though all its snapshots were gone a week after a `forget`.

**Cause.** Only policies obeyed the floor.

**Fix.** When a forgotten snapshot's trash period ends, each site asks whether the floor needs it. If so the period begins again, for up to a year. `trash empty` and turning the floor off end that, and both take the recovery kit.

Having `forget` ask for the kit was rejected. Accepting a change of a job takes a `forget`, and the kit is meant to stay offline.

**Test.** `TestNoForgetLowersTheFloor` and `TestAJobsOnlySnapshotOutlastsItsTrashPeriod`.

**Cost.** Forgetting a whole job frees little for a year, unless the kit empties the trash. A site whose trash period is under a day has chosen space over this defence, and prolongs nothing.
