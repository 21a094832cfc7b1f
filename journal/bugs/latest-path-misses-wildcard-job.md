# `latest:/home` restores only the corner that a later job saves, with exit 0 and no warning, if the main job names `/home/*`.

**Found by:** A model that wrote none of the code, testing how `latest` chooses.

**Promise:** "With a path, `latest` is the newest snapshot of a job that saves all of that path. If a newer job has less of it, because it saves only a part [...] a warning names that one" (docs/restore.md).

**Showed as:** Job `home` saves `/home/*`, and job `mail` then `/home/ann/mail`. `restore latest:/home` wrote the mailbox alone. With `/home` in place of `/home/*` it wrote everything.

**Cause:** Once it has a corner, `pathSearch.narrow` in `internal/cli/choose_path.go` sets `Whole`, so the sites offer only jobs with a source at or above the path. One whose sources all lie below it is never looked at, however much more it has, and nothing says that the answer is a corner.

**Fix** The search goes on through the jobs that have only parts. One of another dataset that still runs, and has all that the newer one has and more, is taken. Any other that has something else is named in a warning.

**Test** `TestAsAnAdministratorWould/choosing-gaps`.

**Cost** Up to 16 jobs of each dataset are compared for a path that no job saves whole.
