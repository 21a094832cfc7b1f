#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# `mv` is in the middle of a large file when the backup passes archive, and is done before the backup comes to the end of share.
# CONTROL: `mv` begins only after the backup has passed archive.
disk "$W/archive"
mkdir share && echo old >archive/index
head -c 40M /dev/urandom >original && cp original share/zz-image
for i in $(seq 10 59); do head -c 6M /dev/urandom >"share/video$i"; done
sleep 2
if ! control; then
	# Stopping it stands for a slow disk or a far larger file.
	mover=$(python3 -c '
import os, signal, subprocess
mv = subprocess.Popen(["mv", "share/zz-image", "archive/"], stdout=subprocess.DEVNULL, start_new_session=True)
while not os.path.exists("archive/zz-image") or not os.path.getsize("archive/zz-image"):
    pass
mv.send_signal(signal.SIGSTOP)
print(mv.pid)')
	undo "kill -KILL $mover"
	sleep 1
	[ "$(stat -c %s archive/zz-image)" -lt $((40 << 20)) ] || setup "mv was not caught in the middle"
fi
meshvault backup -v --json --host web --limit-upload 40M "$W/archive" "$W/share" >out.json 2>err &
backup=$!
for _ in $(seq 3000); do grep -q archive/index err && { control || grep -q archive/zz-image err; } && break; sleep .01; done
kill -STOP $backup
grep -q share/zz-image err && { kill -KILL $backup; setup "the backup was not caught between the two"; }
if control; then mv share/zz-image archive/; else kill -CONT "$mover"; fi
for _ in $(seq 100); do [ -e share/zz-image ] && sleep .1; done
kill -CONT $backup
wait $backup || right "the backup exits $?"
grep -v '^new ' err
id=$(jq -r .id out.json)
for at in share archive; do
	meshvault dump "$id" "$W/$at/zz-image" --host web 2>/dev/null | cmp -s - original && right "the snapshot has the file in $at"
done
wrong "exit 0, $(jq .changed out.json) files are marked as changed, and the snapshot has only $(meshvault dump "$id" "$W/archive/zz-image" --host web | wc -c) of the file's $((40 << 20)) bytes"
