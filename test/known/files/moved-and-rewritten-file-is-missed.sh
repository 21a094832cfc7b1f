#!/bin/bash
# A file moves onto the name of a saved one, and `sed -i` then replaces it with an edited copy. CONTROL: it is not edited.
. "$(dirname "$0")/../lib/case.bash"
. "$(dirname "$0")/midway.bash"

cd "$W" && mkdir -p srv/a srv/z || setup "no folders"
echo first >srv/a/current && echo second >srv/z/next
edit="sed -i 1amore srv/a/current"
control && edit=true
id=$(midway "$W/srv" "mv srv/z/next srv/a/current; $edit") || setup "the backup failed"
meshvault restore -q "$id:$W/srv" --target back --exclude 'm-video-*' || setup "no restore"
grep -rqx second back && right "the snapshot has the moved file"
wrong "the backup exits 0 without the moved file"
