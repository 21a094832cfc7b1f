# `find -i -s latest /PATH` says "no match" for a file that it finds under its exact name, if another dataset of the host ran last.

**Found by:** A model that wrote none of the code, testing `find`.

**Promise:** `-i` matches "letters of either case" (`find --help`), and with a path, `latest` is the newest snapshot of a job that saves it (docs/restore.md).

**Showed as:** Dataset `shop` has `/shop/Orders.db`, and dataset `other` runs later. `find -s latest /shop/Orders.db` finds it. `find -s latest -i /shop/orders.db` names the right snapshot, then that of `other`, and exits 0 with "no match in 1 snapshot".

**Cause:** `appendMeant` in `internal/cli/find.go` looks up the pattern up to its first wildcard as it is spelt, even with `-i`. When that is not there, it falls back to the host's newest snapshot of any job.

**Fix** With `-i`, a path that no job has is shortened until one has it.

**Test** `TestAsAnAdministratorWould/several-jobs`.

**Cost** None.
