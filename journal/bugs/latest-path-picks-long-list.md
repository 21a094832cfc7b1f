# `latest:/home` restores only the files of a job with a long `--files-from` list, with exit 0 and no warning.

**Found by:** A model that wrote none of the code, testing how `latest` chooses.

**Kind:** wrong answer

**Promise:** "With a path, `latest` is the newest snapshot of a job that saves all of that path" (docs/restore.md).

**Showed as:** Dataset `home` saves `/home`, and dataset `pdf` then saves a list of 201 files in it. `restore latest:/home` wrote only those. With a list of three it wrote everything.

**Cause:** With over 4 KiB of paths the record names only the folder above them all. `api.Encloses` takes that for a source without asking `Abridged`, so `pathSearch.next` counts a corner as `entire`.

**Fix:** Of an abridged snapshot, a folder counts as in a source only if the manifest has it, or a folder above it, whole (`candidate.inSource`).

**Test:** `TestAsAnAdministratorWould/choosing-jobs`.

**Cost:** A folder that a long list names, and from which something is excluded, can't be told from a corner. Another job that has it then wins with a warning, or the command asks if that job has stopped.
