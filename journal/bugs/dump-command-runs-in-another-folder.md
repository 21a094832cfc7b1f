# A job's command ran in another folder than its scripts

**Found by:** A model that wrote none of the code.

**Kind:** loss

**Promise:** A config file works the same from whichever folder the backup is started.

**Showed as:** `before` made `copy.db`, and `sqlite3 copy.db .dump` saved an empty database with exit 0, except when started in the config file's folder.

**Cause:** Only the scripts were given that folder.

**Fix:** A job's `command` runs there too. A command from the command line still runs where it was typed.

**Test:** `TestAsAnAdministratorWould/several-jobs`.

**Cost:** A `command` with a path relative to the caller's folder must be changed.
