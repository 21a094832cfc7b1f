# Of two changes to one quota, link limit or zone that were made while sites were apart, one was dropped without a word

**Found by:** Reading the code.

**Showed as:** Two `quota set fleet` commands exited 0, and only one was left when the sites met. Expectations and the schedule of test restores had the same fault.

**Cause:** The catalog keeps one value for each setting. Only policies kept every version.

**Fix:** The policies' versions have moved into the catalog (`Assign`), and every setting that an operator makes uses them. All versions apply, the stricter where they clash, and `status` warns of each such setting.

**Test:** `TestSettingsThatWereChangedApartAreAllKept` and `TestOfZonesThatWereSetApartEachKeepsItsOwn`.

**Cost:** Two catalog records for a change in place of one, and a small row that stays for each version that was replaced.
