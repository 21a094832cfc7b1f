# A node noticed a change through a hard link only at its next start or scrub

**Found by:** A model that compared the manual's promises with the brief.

**Showed as:** A volume that was cut short through a hard link in another folder stayed trusted, for up to two weeks.

**Cause:** The kernel reports a change only to the folder through which it was made, and none by another machine.

**Fix:** Once an hour the node compares each volume's size and change time with its record, as it does when it has missed events.

**Test:** `TestAChangeThroughAHardLinkIsFoundWithinAnHour`.

**Cost:** A `stat` for each volume, once an hour.
