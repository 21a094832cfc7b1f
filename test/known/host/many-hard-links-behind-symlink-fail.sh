#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# Two generations of a tree that share their files, as rsnapshot makes them, behind a symlink.
files=60000
control && files=40000
memory "$W/disk" 2g
ln -s disk store
python3 -c '
import os, sys
for i in range(int(sys.argv[1])):
    if i % 1000 == 0:
        os.makedirs(f"disk/daily.0/{i // 1000}")
    with open(f"disk/daily.0/{i // 1000}/{i}", "w") as f:
        f.write(str(i))' $files && cp -al disk/daily.0 disk/daily.1 || setup "can't make the files"
id=$(save "$W/store/") || setup "no backup"
rm -r disk/daily.*
meshvault restore -q "$id:$W" --target "$W" 2>err
code=$?
head -2 err
linked=$(find disk/daily.1 -type f -links 2 | wc -l)
[ $code = 0 ] && [ "$linked" = $files ] && right "all $files files have both their names"
wrong "restore exits $code; of $files second names, $(find disk/daily.1 -type f -not -name '.meshvault*' | wc -l) exist and $linked are hard links"
