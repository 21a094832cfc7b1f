# The Hosts page was wrong in four ways

**Found by** a model that wrote none of the code, testing retention and the console.

**Showed as** an old last backup, a link that listed other hosts, a revoked host that was fine, and `grown` on a dataset that had not.

**Cause.** A row had only the time of its gravest snapshot, the link was a search for a substring, revocation was not in the row, and growth was known only by host.

**Fix.** A row has `last_backup` and `revoked`, and the link names the host exactly. `grown` goes to the datasets whose snapshots grew, or to all if only an unfinished backup did, since its dataset is not recorded.

**Test.** `TestTheConsoleDescribesFilesAndHostsAsTheyAre`, `TestTheLastBackupIsTheNewestWhicheverIsGravest` and `TestOnlyTheDatasetsThatGrewAreGrown`.

**Cost.** A grown host's last week is read twice.
