# With a long list of paths, a restore replaced a symlink that led to them

**Found by:** A model that wrote none of the code, testing the commands on a host.

**Showed as:** Exit 0, and the link was a folder with only the restored files.

**Cause:** The restore took the common folder in the record for a source.

**Fix:** For an abridged record the sources come from the manifest. Records from before version 3 do not show that they are abridged, and restore as they did.

**Test:** `test/e2e/testdata/host/long-lists.sh`.

**Cost:** The folders that lead to the sources are read first.
