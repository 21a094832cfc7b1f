# Repeating `restore-hosts` left a mixture of two nights

**Found by** a model that wrote none of the code.

**Showed as** an older snapshot's database log beside the newer database, with exit 0 under `--verify`.

**Cause.** Only `--delete` removed anything, even what the command had written itself.

**Fix.** Before it writes a job's newer snapshot, it removes the files that only the earlier one had. It spares those that have changed since, and removes nothing if the earlier snapshot is no longer listed, or the newer one is doubtful or busy.

**Test.** `TestAsAnAdministratorWould/restore-hosts-one-night`.

**Cost.** One comparison of two manifests. If the earlier snapshot can't be read, the job is `doubtful`.
