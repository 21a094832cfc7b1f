#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# Immutable files with a name in each of two folders are restored over newer versions. The restore may open
# 1,024 files, so it holds 128 of the old ones. CONTROL: it may open 16,384.
limit=1024
control && limit=16384
disk "$W/d" -N 8000
mkdir -p d/src/{a,b} d/outside
for n in $(seq 1500); do echo old >"d/src/a/$n"; done
ln d/src/a/* d/src/b
chattr +i d/src/a/*
id=$(save "$W/d/src") || setup "no backup"
chattr -i d/src/a/*
for n in $(seq 1500); do echo newer >"d/src/a/$n"; done
ln d/src/a/* d/outside
chattr +i d/src/a/*
(ulimit -n $limit && meshvault restore -q "$id:$W/d/src" --target d/src 2>err)
code=$?
tail -2 err
parted=$(find d/src/a -type f -links 1 | wc -l)
unlocked=$(lsattr d/outside | awk '$1 !~ /i/' | wc -l)
[ $code = 0 ] && [ "$parted" = 0 ] && [ "$unlocked" = 0 ] && right "all links and locks are there"
wrong "exit $code; of 1500 files $parted have lost their second name, and $unlocked outside the target their lock"
