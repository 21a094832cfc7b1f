# `ls latest PATH` denied a path that `dump latest` found

**Found by** a model that wrote none of the code, testing the host's commands

**Showed as** One job saved /home, and a later one / without /home. `ls` and `diff` said "has no /home".

**Cause** They chose once, without trying the other datasets.

**Fix** Both use `chooseEntry`, as `restore` and `dump` do.

**Test** `test/e2e/testdata/host/choosing-paths.sh`

**Cost** None.
