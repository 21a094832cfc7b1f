# `restore-hosts` exited 0 where it had guessed which sources were deleted

**Found by:** A model that wrote none of the code.

**Showed as:** Deleted dumps with dates in their names came back. So did the deleted folder of a fenced host that had lost its cache. A dump that was cleared away once saved did not, and a path that a central job no longer saved was left out without a word. Each run exited 0.

**Cause:** A record said only which jobs a backup had outlived, so "still there" and "not looked for" were one answer. Nothing looked at a central job's earlier paths unless the target had them.

**Fix:** [A backup records what it has looked for](../deleted-sources.md#where-it-cant-know), and each of those cases makes the job doubtful, with the source's name. What is restored has not changed. The fenced host's folder still comes back: its site lacks the list of sources, and the site that has it is normally down when this happens. A later backup there settles it.

**Test:** `restore-hosts-not-deleted.sh` and `restore-hosts-shell-wildcard.sh` in `test/e2e/testdata/host`. `test/fixed/run agents/first-restore-hosts-omits-a-dropped-path clients/fenced-host-without-cache`.

**Cost:** Exit 3 for eight days after a name under a shell's wildcard is deleted, and always for jobs that clear their dumps away beside another's sources. One more question to the sites for each central job.
