#!/bin/bash
# A saved log is copied to another disk, renamed aside, replaced and deleted. CONTROL: it is copied after the rename.
. "$(dirname "$0")/../lib/case.bash"
. "$(dirname "$0")/midway.bash"

own_disk
mkdir archive
echo day >srv/a/log
aside="cp srv/a/log archive; mv srv/a/log srv/a/log.1"
control && aside="mv srv/a/log srv/a/log.1; cp srv/a/log.1 archive"
id=$(midway "$W/srv" "$aside; echo next >srv/a/tmp; mv srv/a/tmp srv/a/log; rm srv/a/log.1; touch srv/z/lock; rm srv/z/lock")
status=$?
[ $status = 3 ] && right "the snapshot is partial"
[ $status = 0 ] || setup "the backup failed"
meshvault restore -q "$id:$W/srv" --target back || setup "no restore"
grep -rqx day back && right "the snapshot has the saved log"
wrong "the backup exits 0 without the log that it had saved"
