# A scrub that had skipped shards was reported as finished

**Found by** The model that fixed the faults of disks, reading the code for the same mistake.

**Showed as** A part that failed was left out, and the time of the last full scrub moved on all the same.

**Cause** Parts were counted whether or not they were read.

**Fix** A part is tried four times, and a pass ends only once each part has been read to its end. Beside that, a folder that has just gone no longer ends the
watching of all volumes.

**Test** `TestAScrubThatSkipsShardsIsNotReportedAsFinished` and `TestAFolderThatHasJustGoneDoesNotEndTheWatch`.

**Cost** None.
