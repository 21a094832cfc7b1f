# After an attack and a restore, the next attack was not flagged

**Found by:** A model that wrote none of the code, testing retention.

**Showed as:** A month after the restore a second attack had no flag, and `--keep-last 3` expired every good snapshot.

**Cause:** The attack and the restore were two replacements among 63 backups, which made a habit.

**Fix:** A backup that recovers takes its history from the good snapshot. A habit now needs four replacements, or two at about the same interval. Compressible data that turns to noise is flagged in spite of any habit.

**Test:** `TestWhatEachNightIsTakenFor` in `internal/front`.

**Cost:** A job that begins to compress or encrypt its dumps is flagged until the old ones are forgotten.
