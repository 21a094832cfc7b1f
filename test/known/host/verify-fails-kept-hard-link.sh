#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# A file has three names. The first is deleted, and restored without replacing what is there.
# CONTROL: the last is deleted.
mkdir data && echo ledger >data/a && ln data/a data/b && ln data/a data/c
id=$(save "$W/data") || setup "the backup failed"
if control; then rm data/c; else rm data/a; fi
meshvault restore "$id:$W/data" --target data --overwrite never --verify && right "the restore is verified"
[ "$(cat data/a data/b data/c | grep -cx ledger)" = 3 ] || setup "the files do differ"
wrong "the restore fails, and says that an intact file differs from the snapshot"
