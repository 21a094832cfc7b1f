# find -i says that a file is not in the latest snapshot, having searched an older job that lacks it

**Found by:** A model that wrote none of the code, testing `find`.

**Kind:** wrong answer

**Promise:** `-i` matches "letters of either case" (`find --help`), and with a path, `latest` is the newest snapshot of a job that saves it (docs/restore.md).

**Showed as:** Dataset `system` saves `srv` without `shop`, and `shop` later saves `srv/shop`. `find -s latest -i /srv/Shop/orders.db` exits 0 with "no match in 1 snapshot". Spelt `/srv/shop/orders.db` it is found, and 90620ca found it either way.

**Cause:** `appendMeant` in `internal/cli/find.go` shortens the path to `/srv`, and takes the job that has most of that. The job whose source differs from the pattern only in case is never searched.

**How to avoid it:** Pass `--dataset`.

**Fix:** None yet.

**Test:** `test/known/host/find-any-case-misses-closer-job.sh`
