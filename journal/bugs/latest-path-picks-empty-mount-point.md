# `latest:/home` restored the empty mount point of another dataset

**Found by** a model that wrote none of the code, testing the host's commands

**Showed as** One job saved /home, and a later one / with `-x`. The restore exited 0 with no files.

**Cause** The search went on to another dataset only if the path was missing, and not if its content had been left out.

**Fix** `pathSearch` in `internal/cli/choose_path.go` goes on past a folder that is empty and marked partial. If the better snapshot is of the same dataset, the command asks.

**Test** `test/e2e/testdata/host/choosing-paths.sh`, which empties the folder with an exclusion. That leaves the same mark as `-x`.

**Cost** One more question to the sites when the newest snapshot has only a part of the path.
