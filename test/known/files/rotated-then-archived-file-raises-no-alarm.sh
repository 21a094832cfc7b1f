#!/bin/bash
# A saved file is renamed, and moves to another disk. An older one from another folder takes its name. CONTROL: no rename.
. "$(dirname "$0")/../lib/case.bash"
. "$(dirname "$0")/midway.bash"

cd "$W" && mkdir -p srv/a/d srv/z/d archive && mount -t tmpfs none archive && cd srv || setup "no folders"
UNDO="umount $W/archive"
echo first >a/d/f
echo second >z/d/f
change="mv a/d/f a/d/f.1; mv z/d/f a/d/f; mv a/d/f.1 ../archive"
control && change="mv a/d/f ../archive; mv z/d/f a/d/f"
id=$(midway "$W/srv" "$change")
status=$?
[ $status = 3 ] && right "the snapshot is partial"
[ $status = 0 ] || setup "the backup failed"
meshvault restore -q "$id:$W/srv" --target ../back --exclude 'm-video-*' || setup "no restore"
grep -rqx first ../back && right "the snapshot has the first file"
wrong "the backup exits 0 without the first file"
