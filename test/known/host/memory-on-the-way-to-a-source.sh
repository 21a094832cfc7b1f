#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# A job names the top of 600 nested wide folders, and a file at their bottom. CONTROL: it names only the top.
memory "$W/src" 1g
python3 -c '
import os
os.chdir("src")
for folder in range(600):
    for n in range(700):
        os.mknod(f"{n:0240}")
    os.mkdir("!")
    os.chdir("!")
os.mknod("last")' || setup "can't make the files"
sources=("$W/src")
control || sources+=("$W/src$(printf '/!%.0s' $(seq 600))/last")
save "${sources[@]}" >/dev/null || setup "no first backup"
peak=$(python3 -c '
import resource, subprocess, sys
subprocess.run(sys.argv[1:], check=True, stdout=subprocess.DEVNULL)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss // 1000)' meshvault backup -q --host web "${sources[@]}") || setup "no second backup"
[ "$peak" -lt 270 ] && right "the second backup took $peak MB"
wrong "the second backup of 600 nested folders of 700 files took $peak MB"
