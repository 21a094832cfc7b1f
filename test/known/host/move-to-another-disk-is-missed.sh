#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# The backup has passed archive, and has yet to come to the end of share, when a folder is moved from there to archive.
if control; then mkdir archive; else disk "$W/archive"; fi
mkdir -p share/zz-draft && echo "a year of work" >share/zz-draft/thesis && echo old >archive/index
for i in $(seq 10 59); do head -c 6M /dev/urandom >"share/video$i"; done
sleep 2
meshvault backup -v --json --host web --limit-upload 40M "$W/archive" "$W/share" >out.json 2>err &
backup=$!
for _ in $(seq 3000); do grep -q archive/index err && break; sleep .01; done
kill -STOP $backup
grep -q archive/index err && ! grep -q thesis err || { kill -KILL $backup; setup "the backup was not caught between the two"; }
mv share/zz-draft archive/
kill -CONT $backup
wait $backup || right "the backup exits $?"
grep -v '^new ' err
id=$(jq -r .id out.json)
has "$id" "$W/share/zz-draft/thesis" || has "$id" "$W/archive/zz-draft/thesis" && right "the snapshot has the folder"
meshvault restore -q "$id:$W/archive" --target archive --delete
wrong "exit 0, the snapshot has the folder in neither place, and after restore --delete there are $(find archive share -name thesis | wc -l) copies"
