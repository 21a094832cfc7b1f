# find -i says that a file is not in the latest snapshot, having searched an older job that lacks it

**Found by:** A model that wrote none of the code, testing `find`.

**Promise:** `-i` matches "letters of either case" (`find --help`), and with a path, `latest` is the newest snapshot of a job that saves it (docs/restore.md).

**Showed as:** Dataset `system` saves `srv` without `shop`, and `shop` later saves `srv/shop`. `find -s latest -i /srv/Shop/orders.db` exits 0 with "no match in 1 snapshot". Spelt `/srv/shop/orders.db` it is found, and 90620ca found it either way.

**Cause:** `appendMeant` in `internal/cli/find.go` shortens the path to `/srv`, and takes the job that has most of that. The job whose source differs from the pattern only in case is never searched.

**Fix** With `-i`, a path that no job has is looked for in the job of the nearest folder above it, and in the host's newest snapshot.

**Test** `TestAsAnAdministratorWould/several-jobs`.

**Cost** A third job whose source differs only in case is still not searched. The command names those that it has searched.
