# `restore --target /mnt --exclude /mnt/data` also left out /data

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** exit 0 and "verified", without /data.

**Cause.** A pattern applied both as written and as a path in the target.

**Fix.** One that matches in the snapshot as written means only that. With `--delete` it is refused, since it may be meant to protect the other path.

**Test.** `test/e2e/testdata/host/restore-two-meanings.sh`.

**Cost.** Such patterns cost a walk of the folders where they could match.
