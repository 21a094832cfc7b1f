# Rot in `consensus/` ended the node with a Go panic

**Found by** A model that wrote none of the code, checking records of requests.

**Showed as** Each start ended with "panic: on-disk corruption" and a stack, and named no remedy.

**Cause** That database had no listener for corruption, so Pebble took it for fatal in a goroutine of its own. A bad sector in one of its tables also led to a panic,
and so did a write that failed with any fault but EIO or EROFS.

**Fix** All three stop the node as a failed write did already: with one line that names the file, and says to give the node an empty folder.

**Test** `TestDamageToATableIsReportedInPlaceOfAPanic`, and `TestEveryFailedWriteOfADatabaseIsReported`, which now also injects EBADMSG.

**Cost** None.
