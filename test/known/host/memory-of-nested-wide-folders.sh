#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

memory "$W/src" 1g
step=chdir
control && step=stay
python3 -c '
import os, sys
os.chdir("src")
for folder in range(600):
    os.mkdir(f"!{folder}")
    for n in range(700):
        os.mknod(f"!{folder}/{n:0240}")
    if sys.argv[1] == "chdir":
        os.chdir(f"!{folder}")' $step || setup "can't make the files"
save "$W/src" >/dev/null || setup "no first backup"
peak=$(python3 -c '
import resource, subprocess, sys
subprocess.run(sys.argv[1:], check=True, stdout=subprocess.DEVNULL)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss // 1000)' meshvault backup -q --host web "$W/src") || setup "no second backup"
[ "$peak" -lt 270 ] && right "the second backup took $peak MB"
wrong "the second backup of 600 nested folders of 700 files took $peak MB"
