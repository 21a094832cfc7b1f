# `site lost` asked the retired site itself

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Showed as:** The first site of a profile was retired, and returned with a snapshot that only it had. `site lost` was empty at once, so the operator wiped that site, and the snapshot was gone.

**Cause:** The command went to the first site that was not rebuilding. A retired site counts its own copies.

**Fix:** A retired site refuses `site lost`, `site add` and `site retire`, and the command moves on. It may not know of its retirement, so every site first [asks the others](retire-missed-the-newest-records.md).
One that cannot reach them all says so. The command then tries the next site, and if none is sure it warns and lists all that any of them calls lost.

**Test:** `TestARetiredSiteLeavesItToAMemberToSayWhatIsLost`.

**Cost:** `site lost --site` at a retired site exits 1.
