#!/bin/bash
# A saved log moves to another disk, outside the sources, and the next is renamed into its place. CONTROL: the next is written in place.
. "$(dirname "$0")/../lib/case.bash"
. "$(dirname "$0")/midway.bash"

cd "$W" && mkdir -p srv/a srv/z archive && mount -t tmpfs none archive || setup "no folders"
UNDO="umount $W/archive"
echo day >srv/a/log
next="echo next >srv/a/tmp; mv srv/a/tmp srv/a/log"
control && next="echo next >srv/a/log"
id=$(midway "$W/srv" "mv srv/a/log archive; $next; touch srv/z/lock; rm srv/z/lock") || setup "the backup failed"
meshvault restore -q "$id:$W/srv" --target back --exclude 'm-video-*' || setup "no restore"
grep -rqx day back && right "the snapshot has the saved log"
wrong "the backup exits 0 without the log that it had saved"
