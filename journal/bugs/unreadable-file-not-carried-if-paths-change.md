# An unreadable file is not carried if the job's paths change that night

**Found by:** A model that wrote none of the code.

**Kind:** promise

**Promise:** For what can't be read, the snapshot carries the last saved version.

**Showed as:** `/home/*` gained a folder on the day that a file became unreadable. No later snapshot had the file.

**Cause:** With new paths the base was another job's snapshot, and only the base was searched.

**Fix:** The host searches the dataset's snapshots for the newest version, and sends again what the base lacks of it.

**Test:** `TestTheNewestSavedVersionIsCarriedWhateverTheBase`.

**Cost:** A partial backup lists its dataset's snapshots, and may fetch a carried file once.
