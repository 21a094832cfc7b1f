# `restore-hosts` brings back deleted names that a shell's wildcard matched

**Found by:** A model that wrote none of the code.

**Showed as:** A job saves `db/*`, and `db/shop-wal` is deleted between two nights. `restore-hosts` puts the old log beside the new database, and exits 0.

**Cause:** The program never sees the wildcard. The two snapshots are those of two jobs of which one names more, and the older of those must be restored.

**Fix:** None.

| Option | Why not |
|---|---|
| Take sources that are all of a folder's names for its wildcard | Two jobs that each stage one file in that folder would count as one, and the older file would be left out |
| Call the older job `doubtful` if it has a further source beside a shared one, and their folder has changed since | It was built. The log still comes back, and three scenarios of `TestAsAnAdministratorWould` that demand exit 0 then exit 3. So would two real jobs that share a busy folder |
| Let each backup record which earlier sources no longer exist | It needs a search of the dataset's history in each backup and a new field, and does nothing for release 0.4. It was not built |

**Test:** `test/known/run clients/restore-hosts-revives` shows it.

**Cost:** None.
