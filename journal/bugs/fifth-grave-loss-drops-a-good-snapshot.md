# A fifth grave loss dropped a good snapshot

**Found by** a model that wrote none of the code.

**Showed as** a policy that expired the snapshot before the third of five losses, each of two thirds of a job. All five should have stayed for 100 backups.

**Cause.** A verdict had four places for such snapshots. One that could not be read for a night competed for the four places of flaws instead.

**Fix.** A snapshot whose countdown runs needs no place. The countdown itself bounds them, at about 100 for each branch of a job.
That alone would have broken replication: a record takes 1,000 verdicts, which could now be 4 MB, and no site accepts over 2 MiB. So such a batch is split.
Release 0.4 accepts a verdict of any length, but splits no batch, and cuts the list to four when it judges. So the four places remain until all sites are upgraded.
Flaws and smaller losses [had the same fault](fifth-flag-drops-a-good-snapshot.md).

**Test.** `TestEveryGraveLossKeepsItsSnapshotForManyBackups` and `TestManyLargeVerdictsReachAnotherSite`.

**Cost.** A job with a grave loss every night keeps 100 snapshots, and each backup is compared with all of them. Batches of verdicts are encoded once more. Neither was timed.
