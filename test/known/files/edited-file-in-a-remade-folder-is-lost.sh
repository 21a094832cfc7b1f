#!/bin/bash
# An unsaved file is edited, and moved into a saved folder that was begun anew. CONTROL: no edit.
. "$(dirname "$0")/../lib/case.bash"
. "$(dirname "$0")/midway.bash"

cd "$W" && mkdir -p srv/a/d srv/z/d archive && mount -t tmpfs none archive && cd srv || setup "no folders"
UNDO="umount $W/archive"
echo first >a/d/f
echo second >z/d/f
change="sed -i s/x/y/ z/d/f; rm -r a/d; mkdir a/d; mv z/d/f a/d/f"
control && change="rm -r a/d; mkdir a/d; mv z/d/f a/d/f"
id=$(midway "$W/srv" "$change")
status=$?
[ $status = 3 ] && right "the snapshot is partial"
[ $status = 0 ] || setup "the backup failed"
meshvault restore -q "$id:$W/srv" --target ../back --exclude 'm-video-*' || setup "no restore"
grep -rqx second ../back && right "the snapshot has the second file"
wrong "the backup exits 0 without the second file"
