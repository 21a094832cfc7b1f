#!/bin/bash
# One of a saved folder's files moves to another disk. The folder is then renamed aside, replaced and deleted. CONTROL: it is deleted in place.
. "$(dirname "$0")/../lib/case.bash"
. "$(dirname "$0")/midway.bash"

own_disk
mkdir archive srv/a/d && cd srv || setup "no folders"
echo first >a/d/f
echo other >a/d/g
swap="mv a/d a/last; mv a/next a/d; rm -r a/last"
control && swap="rm -r a/d; mv a/next a/d"
id=$(midway "$W/srv" "mv a/d/f ../archive; mkdir a/next; echo new | tee a/next/f >a/next/g; $swap; touch z/lock")
status=$?
[ $status = 3 ] && right "the snapshot is partial"
[ $status = 0 ] || setup "the backup failed"
meshvault restore -q "$id:$W/srv" --target ../back || setup "no restore"
grep -rqx first ../back && right "the snapshot has the moved file"
wrong "the backup exits 0 without the moved file"
