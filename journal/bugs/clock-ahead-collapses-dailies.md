# When a wrong date came round, a policy expired the honest dailies made since

**Found by:** A model that wrote none of the code, testing retention.

**Showed as:** `--keep-daily 14` kept 3 of 8 days.

**Cause:** The misdated snapshot was believed, even from the trash, and its descendants were all moved to its date.

**Fix:** The trash has no say. Where dates contradict the lineage, the rules run on the dates as they are, without the snapshots that are behind, without those that are ahead, and on corrected dates. A snapshot stays if any run keeps it.

**Test:** `TestWrongDatesCostNoRightlyDatedSnapshot` and `TestWhatIsKept` in `internal/mesh/retention`. Its case "three nights years behind" demanded that two rightly dated nights expire, and now demands that they stay.

**Cost:** More snapshots stay while the contradiction lasts.
