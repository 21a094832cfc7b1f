# A stopped job lost its weekly snapshots when its last backup arrived late

**Found by** a model that wrote none of the code.

**Showed as** nights 7, 14, 21 and 28 of 31 being freed, after the last backup had waited five weeks at a cut-off site.

**Cause.** The floor counted ages up to that backup's arrival.

**Fix.** An age is also no more than the dates say. A snapshot that is dated in the future goes by arrival alone, or it would never grow old.

**Test.** `TestALastBackupThatArrivesLateAgesNoOther`.

**Cost.** While a job's dates are behind, the floor's snapshots from before that stay.
