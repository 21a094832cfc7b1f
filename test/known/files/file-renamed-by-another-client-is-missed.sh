#!/bin/bash
# Another client of a file server keeps renaming a file. CONTROL: it renames the file once.
. "$(dirname "$0")/../lib/case.bash"

cd "$W" && mkdir server share && truncate -s 64M img && mkfs.ext4 -q img && mount -o loop img server || setup "no disk"
UNDO="umount -l $W/server"
echo work >server/job-0
(cd server && seq 500 | xargs touch) # The backup looks at these between its listing and the job.
source=$W/share
bindfs server share || setup "no file server"
UNDO="umount -l $W/share; $UNDO"
sleep 1
tries=200
if control; then
	tries=20
	mv server/job-0 server/job-1
else
	python3 -c '
import itertools, os
for n in itertools.count():
    os.rename(f"server/job-{n}", f"server/job-{n + 1}")' &
	UNDO="kill $!; $UNDO"
fi
for try in $(seq $tries); do
	meshvault backup -q --json --host web "$source" >out.json
	status=$?
	[ $status = 3 ] && continue
	[ $status = 0 ] || setup "the backup failed"
	meshvault ls "$(jq -r .id out.json):$source" >names || setup "no list"
	grep -q job- names || wrong "backup $try exits 0 without a file that existed throughout"
done
right "each snapshot has the file, or is partial"
