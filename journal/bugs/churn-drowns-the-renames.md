# A backup that had missed events vouched for its snapshot

**Found by:** A model that wrote none of the code.

**Showed as:** 20,000 files come and go while a backup is paused. It then takes a file that has left the sources for deleted, and exits 0.

**Cause:** The kernel's report that its queue had overflowed was ignored.

**Fix:** After an overflow, each contested name that costs a file makes the snapshot partial. So does an overflow during sweeps that end busy.

**Test:** `TestABackupThatHasMissedEventsDoesNotVouchForAContestedName`. No test has an overflow during the sweeps.

**Cost:** After an overflow, a harmless replacement makes the backup exit 3 too.
