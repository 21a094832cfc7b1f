# `status` named damaged files with no entry in the audit log

**Found by:** Reading the code.

**Showed as:** A restorer got file names from `status` and from `report --json`, and the audit log had nothing.

**Cause:** Only calls that read chunks counted as reads.

**Fix:** A reply that names a snapshot's files is a read of that snapshot. If the entry cannot be written in five seconds, the reply goes without the names.

**Test:** `TestTheAuditLogHasWhoWasToldTheNamesOfDamagedFiles`.

**Cost:** An entry an hour for each damaged snapshot that is named, for each operator and command.
