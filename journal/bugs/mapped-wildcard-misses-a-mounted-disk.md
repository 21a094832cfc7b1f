# A wildcard in a mapped snapshot passed over a mounted disk

**Found by:** A model that wrote none of the code. Release 0.6 has it too.

**Showed as:** With `--path '/mnt/nightly/*/data' --map-path /mnt/nightly=/srv`, where `/srv/books` is another disk, the run was `saved` without `/srv/books/data`.

**Cause:** Live mounts were looked for only below the sources that were found. The copy's bare mount point has no `data`, so it gave no source.

**Fix:** If the live folder has a disk that the copy lacks, the wildcard is matched in the live folder too. A match on that disk which the copy lacks stays a source, so it is named and carried forward.

**Test:** `TestAWildcardInAMappedCopyNamesALiveDiskThatItLacks`, which fails without the fix.

**Cost:** Such a job matches its wildcard twice. A `--files-from` list is not covered, as only a central job's wildcards are known to the backup.
