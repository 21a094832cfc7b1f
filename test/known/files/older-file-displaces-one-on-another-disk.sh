#!/bin/bash
# A saved log moves to another disk, outside the sources, and a file that the walk has yet to reach takes its name. CONTROL: a new file does.
. "$(dirname "$0")/../lib/case.bash"
. "$(dirname "$0")/midway.bash"

cd "$W" && mkdir -p srv/a srv/z archive && mount -t tmpfs none archive || setup "no folders"
UNDO="umount $W/archive"
echo day >srv/a/log
echo older >srv/z/next
next="mv srv/z/next srv/a/log"
control && next="echo new >srv/z/tmp; mv srv/z/tmp srv/a/log"
id=$(midway "$W/srv" "mv srv/a/log archive; $next")
status=$?
[ $status = 3 ] && right "the snapshot is partial"
[ $status = 0 ] || setup "the backup failed"
meshvault restore -q "$id:$W/srv" --target back --exclude 'm-video-*' || setup "no restore"
grep -rqx day back && right "the snapshot has the saved log"
wrong "the backup names the path, but exits 0 without the log that it had saved"
