# A later sweep forgot that a folder had been swapped

**Found by:** Seed 3428 of `TestATreeThatChangesDuringItsBackupLosesAndExposesNothing`, in a run of 5,000.

**Showed as:** A saved folder is renamed out of the sources, and a missed one with a further file takes its name. If more than one sweep follows, the saved files give way, and the backup exits 0.

**Cause:** The first sweep merged the two under the new folder's ID. The next then took the old files for deleted.

**Fix:** A pass remembers each successor, and which sweep saved each file.

**Test:** `TestTheSecondLookKeepsWhatWasSavedAndAddsWhatWasMissed`, in the cases where another sweep follows.

**Cost:** Up to 5 MB.
