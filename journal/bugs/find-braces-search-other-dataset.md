# `find -s latest '/{home,srv}/NAME'` says "no match" for a file that it finds under `/home/NAME`, if another dataset of the host ran last.

**Found by:** A model that wrote none of the code, testing the host's commands.

**Promise:** "With a path, `latest` is the newest snapshot of a job that saves all of that path" (docs/restore.md), and braces stand for each of their choices (docs/backup.md).

**Showed as:** Dataset `home` saves `/home`, and dataset `system` then `/etc`. The pattern with braces gives "no match in 1 snapshot" and exit 0. Its two choices, written out, find the file.

**Cause:** `appendMeant` in `internal/cli/find.go` goes up from the pattern to the first folder without wildcards or braces, which is `/`, and so takes the host's newest snapshot of any dataset. It does not expand the braces first.

**Fix:** The braces are expanded first, so each choice counts as a pattern of its own. A pattern that begins with a wildcard still names no folder, and means the host's newest snapshot.

**Test:** `TestAsAnAdministratorWould/choosing-several`.

**Cost:** One search for each folder that the choices name.
