# `latest:/home` restores an old dataset's copy with exit 0, although last night's job of another dataset has all of `/home`.

**Found by:** A model that wrote none of the code, testing how `latest` chooses.

**Kind:** wrong answer

**Promise:** "With a path, `latest` is the newest snapshot of a job that saves all of that path" (docs/restore.md). If both jobs are in one dataset, the command names both and fails.

**Showed as:** A one-off dataset has an old `/`. The default dataset has two nightly jobs: `/home`, and then `/` with `--exclude /home`. `restore latest:/home` and `dump latest /home/ledger` gave the old file. Without the old dataset they say that the snapshot has no such path, and do not name the job that has it.

**Cause:** If the newest snapshot lacks the path, `pathSearch.run` in `internal/cli/choose_path.go` passes over its whole dataset (`ExceptDatasets`), and not only its job.

**Fix:** The search passes over one job at a time, whatever that lacks. If the job that has the path shares a dataset with a newer one that lacks it, the command names both and fails. Only after 16 jobs is the rest of a dataset passed over.

**Test:** `TestAsAnAdministratorWould/choosing-jobs`.

**Cost:** One more question to the sites for each job that lacks the path.
