# A backup carries the version that its cache knows, and not the last saved one

**Found by:** A model that wrote none of the code.

**Kind:** wrong answer

**Promise:** For what can't be read, the snapshot carries the last saved version.

**Showed as:** After one backup with `--no-cache`, a file became unreadable, and all later snapshots had the version from before that backup.

**Cause:** The cache's snapshot is the base, and only the base was searched.

**Fix:** The host searches the dataset's snapshots for the newest version, and sends again what the base lacks of it.

**Test:** `TestTheNewestSavedVersionIsCarriedWhateverTheBase`.

**Cost:** A partial backup lists its dataset's snapshots, and may fetch a carried file once.
