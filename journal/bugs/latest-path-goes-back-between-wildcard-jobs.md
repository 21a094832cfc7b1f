# `latest:/home` restored an older snapshot, with deleted folders, if two datasets name `/home/*`

**Found by** a model that fixed other bugs in how `latest` chooses, from the code.

**Showed as** Dataset `weekly` saved `/home/*`. Then `bob` was deleted, a file of `ann` was edited, and `daily` saved `/home/*`. `restore latest:/home` took `weekly`, with exit 0 and a warning that `daily` had only a part.

**Cause** Between two jobs that have only parts of a path, `candidate.beats` in `internal/cli/choose_share.go` took the one with more, without asking whether the rest had been deleted. A snapshot records the expanded paths, not the wildcard.

**Fix** The older job wins only for a gap that lies outside the newer one's sources, in a folder that has not changed or that the older has whole. Otherwise the command names both and fails. Once the older dataset has itself run without the gap, the newest is taken, with a warning.
To take the newer one at once would be wrong for `/home/*` beside a job of `/home/ann` alone, which looks the same.

**Test** `TestAsAnAdministratorWould/choosing-wildcards`.

**Cost** After a folder is deleted, `latest:/home` asks until both datasets have run, or for eight days. It also asks if the newer of two such jobs has a list of over 4 KiB, whose record does not say what its sources are.
