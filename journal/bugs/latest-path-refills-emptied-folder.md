# `latest:/PATH` silently restores deleted files from an old dataset, if the folder now holds only an excluded file.

**Found by:** A model that wrote none of the code, testing how `latest` chooses.

**Kind:** wrong answer

**Promise:** `latest` is the newest snapshot, and the command tells what it chose (docs/restore.md). A folder that really is empty now is not filled from an older job.

**Showed as:** An outbox was emptied but for `lock.tmp`, and the nightly job excludes `*.tmp`. `restore latest:/spool/outbox` wrote the old orders from a one-off dataset, with exit 0 and no word of the newer snapshot.

**Cause:** `pathSearch.next` in `internal/cli/choose_path.go` takes an empty `Partial` folder for a mount point that was not crossed, and `weigh` warns only if it has passed over a corner.

**Fix:** The manifest can't tell such a folder from a mount point, so an older job stands in for a hollow one only if it names the path more closely and ran within eight days, and then with a warning (`plainlyReplaces`). Otherwise the command names both and fails.

**Test:** `TestAsAnAdministratorWould/choosing-gaps`.

**Cost:** Where one job saves `/` with `-x` and another without, `latest:/home` now asks.
