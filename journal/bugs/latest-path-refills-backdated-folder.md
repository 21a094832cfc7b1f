# `latest:/PATH` restored deleted files into a folder that was emptied and has an old time

**Found by** a model that fixed other bugs in how `latest` chooses, from the code.

**Showed as** A job saved `top/archive`. The folder was emptied and given yesterday's time, as `rsync -a --delete` from an empty folder does, and another job saved `top`. `restore latest:/top/archive` wrote the deleted files, with exit 0 and a warning that the newer job had only a part.

**Cause** `leftOut` in `internal/cli/choose_share.go` took an old time as proof of a bare mount point. A manifest has neither change times nor devices, so the two cases are the same in it.

**Fix** The command names both snapshots and fails.

**Test** `TestAsAnAdministratorWould/choosing-gaps`. Two of its cases stood for a mount point by emptying a folder and setting its time, and so demanded this very answer. They now demand the question, and the files with `--dataset`.

**Cost** A disk that is mounted only for its own job needs `--dataset` or an ID, if a later job saves its bare mount point.
