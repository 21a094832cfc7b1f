# `latest:/PATH` chose a job that lacked a file, without a word, if both jobs excluded something in that folder

**Found by** A model that wrote none of the code, testing how `latest` chooses, from the code.

**Showed as** Dataset `shop` excludes `*.tmp`, and the newer `box` also `*.db`. `restore latest:/box/shop` wrote no `orders.db`, with exit 0 and no warning.

**Cause** A snapshot says that a folder is incomplete, but not which names it left out. If both folders were incomplete, `leftOut` in `internal/cli/choose_share.go` took a missing file for a deleted one.

**Fix** If the folder has the same modification time in both snapshots, nothing was deleted from it, so the file was left out, and the usual rule for that applies. Otherwise the command cannot know, and a warning names the file and the other snapshot.

**Test** `TestAsAnAdministratorWould/choosing-gaps`. Its case of two datasets with the same patterns renamed a file and wanted no warning. That cannot be told from an exclusion, so the case now adds a file, and the rename has its own case.

**Cost** Two jobs of one folder with the same patterns get a warning after a file was deleted between them.
