#!/bin/bash
# An imported snapshot is forgotten and leaves the trash. The import is run again. CONTROL: it stays in the trash.
. "$(dirname "$0")/../lib/case.bash"

export RESTIC_REPOSITORY=$W/repo RESTIC_PASSWORD=test
mkdir "$W/srv" && echo data >"$W/srv/file" && restic -q init && restic -q backup --host web "$W/srv" || setup "no repository"
"$MESHVAULT_CHECKOUT/examples/import-restic" && id=$(meshvault snapshots --json | jq -er '.[0].id') || setup "no import"
meshvault forget "$id" || setup "the snapshot was not forgotten"
control || meshvault trash empty --all --kit "$W/mesh" || setup "the trash was not emptied"
"$MESHVAULT_CHECKOUT/examples/import-restic" && listed=$(meshvault snapshots --json | jq -e length) || setup "no second import"
[ "$listed" = 0 ] && right "the forgotten snapshot stays away"
wrong "the second import copies the forgotten snapshot again"
