#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

length=4000
control && length=40
memory "$W/src" 1g
python3 -c '
import os, sys
for folder in range(30):
    os.mkdir(f"src/{folder}")
    for link in range(3000):
        os.symlink(os.urandom(int(sys.argv[1]) // 2).hex(), f"src/{folder}/{link}")' $length
first=$(peak meshvault backup -q --host web "$W/src") && second=$(peak meshvault backup -q --host web "$W/src") || setup "no backup"
[ "$first" -le 256 ] && [ "$second" -le 256 ] && right "the backups took $first and $second MB"
wrong "two backups of 90,000 symlinks took $first and $second MB"
