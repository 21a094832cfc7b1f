#!/bin/bash
# More files are read than the kernel keeps events for. A saved log then moves to another disk, and the next is renamed into its place. CONTROL: none is read.
. "$(dirname "$0")/../lib/case.bash"
. "$(dirname "$0")/midway.bash"

own_disk
mkdir archive srv/a/mail
echo day >srv/a/log
(cd srv/a/mail && seq $(($(cat /proc/sys/fs/fanotify/max_queued_events) + 1000)) | xargs touch) || setup "no files"
read="find srv/a/mail -type f -exec cat {} +"
control && read=:
id=$(midway "$W/srv" "$read; mv srv/a/log archive; echo next >srv/a/tmp; mv srv/a/tmp srv/a/log; touch srv/z/lock; rm srv/z/lock")
status=$?
[ $status = 3 ] && right "the snapshot is partial"
[ $status = 0 ] || setup "the backup failed"
meshvault restore -q "$id:$W/srv" --target back --exclude mail || setup "no restore"
grep -rqx day back && right "the snapshot has the saved log"
wrong "the backup exits 0 without the log that it had saved"
