# `restore-hosts --delete` deleted the dump that it had just restored

**Found by** a model that wrote none of the code, testing a fix.

**Showed as** "2 restored" and exit 0, without the dump.

**Cause.** Each job pruned by itself, and the newer one held the folder of a dump that was never on the host's disk.

**Fix.** A job spares those sources of earlier jobs that its snapshot lacks.

**Test.** `TestJobsThatOverlapAreEachVerifiedAndNoneIsDeleted`.

**Cost.** A source that an earlier job saved, and that was deleted before the later one, comes back.
