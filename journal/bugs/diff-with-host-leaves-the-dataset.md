# `diff ID latest --host NAME` compares with another dataset, and shows every file as removed.

**Kind** wrong answer

**Status** open

**Found by** a model that wrote none of the code, testing the host's commands

**Promise** Beside an ID, `latest` or a date chooses from that snapshot's dataset.

**Showed as** A host has the datasets home and etc, and etc was saved last. `diff HOME-ID latest --host web` exits 0, shows both files of home as removed, and misses the one that changed. Without `--host` it is right.

**Cause** `diffRun.run` in `internal/cli/diff.go` takes the host and dataset from the ID only if both options are absent. With `--dataset` alone, `latest` is likewise of any host.

**Right result** Take from the ID whichever of the two was not given.

**How to avoid it** Give both options, or neither.

**Test** `test/known/host/diff-with-host-leaves-the-dataset.sh`
