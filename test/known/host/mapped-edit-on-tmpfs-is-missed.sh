#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

if control; then disk "$W/src"; else memory "$W/src"; fi
head -c 4096 /dev/zero >src/table
python3 -c '
import mmap, subprocess, sys, time
with open("src/table", "r+b") as f, mmap.mmap(f.fileno(), 0) as mapped:
    for text in b"old", b"new":
        mapped[:3] = text
        time.sleep(3)
        subprocess.run([sys.argv[1], "backup", "-q", "--host", "web", "src"], check=True)' "$MESHVAULT" || setup "no backup"
meshvault dump latest "$W/src/table" --host web | cmp -s - src/table && right "the second backup has the edit"
wrong "the second backup exits 0, and has the file as it was before the edit"
