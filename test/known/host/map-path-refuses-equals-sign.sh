#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

export RESTIC_REPOSITORY=$W/repo RESTIC_PASSWORD=test RESTIC_CACHE_DIR=$W/restic-cache
folder=lake/year=2024
control && folder=lake/year-2024
mkdir -p $folder && echo a >$folder/a && echo b >$folder/b
restic -q init && restic -q backup --host web "$W/$folder" || setup "no restic snapshot"
"$MESHVAULT_CHECKOUT/examples/import-restic" 2>err && has latest "$W/$folder/a" && right "the snapshot is copied"
wrong "the snapshot of $folder can't be imported: $(head -1 err | sed "s|$W||g")"
