#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# The backup has passed archive, and has yet to come to the end of share, when a ledger is moved to archive and gets one more line there.
# CONTROL: both are on one disk.
if control; then mkdir archive; else disk "$W/archive"; fi
mkdir share && echo "a year of entries" >share/zz-ledger && echo old >archive/index
for i in $(seq 10 59); do head -c 6M /dev/urandom >"share/video$i"; done
sleep 2
meshvault backup -v --json --host web --limit-upload 40M "$W/archive" "$W/share" >out.json 2>err &
backup=$!
for _ in $(seq 3000); do grep -q archive/index err && break; sleep .01; done
kill -STOP $backup
if ! grep -q archive/index err || grep -q ledger err; then kill -KILL $backup; setup "the backup was not caught between the two"; fi
mv share/zz-ledger archive/
echo closed >>archive/zz-ledger
kill -CONT $backup
wait $backup || right "the backup exits $?"
grep -v '^new ' err
id=$(jq -r .id out.json)
has "$id" "$W/share/zz-ledger" || has "$id" "$W/archive/zz-ledger" && right "the snapshot has the file"
meshvault restore -q "$id:$W/archive" --target archive --delete
wrong "exit 0, the snapshot has the file in neither place, and after restore --delete there are $(find archive share -name zz-ledger | wc -l) copies"
