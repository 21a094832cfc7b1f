# An S3 download was reset if its client paused for over 30 s

**Found by:** A model that wrote none of the code.

**Showed as:** boto3 failed with IncompleteRead after a pause of 50 s, although the handler allows a minute.

**Cause:** Each accepted connection had a `TCP_USER_TIMEOUT` of 30 s, and Linux applies that to a closed window too.

**Fix:** Once an S3 client has authenticated, its connection's limit is two minutes, so the handler's deadline decides.

**Test:** `TestAGuestsUserMayPauseForOverAMinute` reads the socket's option, since the pause itself would take most of a minute.

**Cost:** The idle connection of an S3 client that has vanished stays for two minutes, not 30 s.
