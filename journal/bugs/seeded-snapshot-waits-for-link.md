# A snapshot that a seed disk had brought whole stayed hidden until a slow link had sent data that the site had

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Showed as:** It was not listed 45 s after the import.

**Cause:** A snapshot was checked only once none of its segments was under way, and the check waited for claimed chunks.

**Fix:** The import has it checked at once, with no such wait. The segments of a snapshot that is listed or no longer wanted are called off.

**Test:** `TestARecheckDoesNotWaitForSegmentsAndCallsThemOff` in `internal/mesh/schedule`.

**Cost:** Another snapshot that relied on a segment that is called off asks for it again.
