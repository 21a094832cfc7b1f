# A site without the data let the floor's trash go

A model that wrote none of the code found it.

- **How it showed.** By reading, and then in a test: a site that never had a forgotten snapshot released it after the ordinary trash period. If only that site had a long period, the floor did not hold.
- **Cause.** The floor counted only the forgotten snapshots that the site itself had.
- **Fix.** It counts those that any member has.
- **Test.** `TestAFormerKeepersFloorCountsWhatIsElsewhere`.
- **Cost.** Such a site also plans the floor for those datasets.
