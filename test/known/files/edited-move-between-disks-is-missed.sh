#!/bin/bash
# A file moves between disks onto the name of a saved one, and is then edited. CONTROL: it is not edited.
. "$(dirname "$0")/../lib/case.bash"
. "$(dirname "$0")/midway.bash"

cd "$W" && mkdir -p srv/a srv/z && mount -t tmpfs none srv/z || setup "no second disk"
UNDO="umount -l '$W/srv/z'"
echo first >srv/a/current && echo second >srv/z/next
edit="echo more >>srv/a/current"
control && edit=true
id=$(midway "$W/srv" "mv srv/z/next srv/a/current; $edit") || setup "the backup failed"
meshvault restore -q "$id:$W/srv" --target back --exclude 'm-video-*' || setup "no restore"
grep -rqx second back && right "the snapshot has the moved file"
wrong "the backup exits 0 without the moved file"
