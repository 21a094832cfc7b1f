#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# New files on both disks cause a second pass. That has passed archive, and has yet to come to the end of share, when a ledger is moved to archive and gets one more line there.
# CONTROL: there are no new files, and the move comes in the first pass.
disk "$W/archive"
mkdir share && echo "a year of entries" >share/zz-ledger && echo old >archive/index
film() { for i in $(seq 10 59); do head -c 6M /dev/urandom >"share/$1$i"; done; }
film video
sleep 2
meshvault backup -v --json --host web --limit-upload 40M "$W/archive" "$W/share" >out.json 2>err &
backup=$!
# catch NAME SEEN stops the backup while it reads such a file in share, and has met the ledger SEEN times.
catch() {
	while [ -e /proc/$backup ] && ! ls -l /proc/$backup/fd 2>&1 | grep "share/$1" >/dev/null; do sleep .01; done
	kill -STOP $backup && [ "$(grep -c ledger err)" = "$2" ] || { kill -KILL $backup; cat err; setup "the backup was not caught between the two"; }
}
catch 'video[2-5]' 0
if ! control; then
	touch archive/new && film upload
	kill -CONT $backup
	catch upload 1
fi
mv share/zz-ledger archive/
echo closed >>archive/zz-ledger
kill -CONT $backup
wait $backup || right "the backup exits $?"
grep -v '^new ' err
id=$(jq -r .id out.json)
has "$id" "$W/share/zz-ledger" || has "$id" "$W/archive/zz-ledger" && right "the snapshot has the file"
meshvault restore -q "$id:$W/archive" --target archive --delete
wrong "exit 0, the snapshot has the file in neither place, and after restore --delete there are $(find archive share -name zz-ledger | wc -l) copies"
