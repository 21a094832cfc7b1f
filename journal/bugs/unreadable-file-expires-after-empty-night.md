# The last copy of an unreadable file expires if its disk was missing the night before

**Found by:** A model that wrote none of the code.

**Kind:** loss

**Promise:** For what can't be read, the snapshot carries the last saved version.

**Showed as:** After one backup of an empty mount point, a file that had become unreadable was not carried, and the policy expired every snapshot that had it.

**Cause:** That the base lacked the file was taken to mean that no snapshot had it.

**Fix:** The host searches the dataset's snapshots for the newest version, and sends again what the base lacks of it. If that fails, retention looks past shrunken snapshots for the one to keep.

**Test:** `TestTheNewestSavedVersionIsCarriedWhateverTheBase`, `TestALossThatCannotBeCarriedCountsOnce` and `TestWhatIsKept`.

**Cost:** A partial backup lists its dataset's snapshots, and may fetch a carried file once.
