#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# A job for data/app runs while the disk is not mounted at data, and the program has made its folder anew.
# Then the disk is back. CONTROL: the job names data.
source=$W/data/app
control && source=$W/data
mkdir -p data/app
echo 1 >data/app/lock
save "$source" >/dev/null || setup "no backup"
memory "$W/data"
mkdir data/app
echo orders >data/app/orders

meshvault restore "latest:$W/data/app" --host web --target "$W/data/app" --delete
code=$?
[ -e data/app/orders ] && right "--delete stops at the disk"
wrong "exit $code, and the files of a disk that no backup has seen are deleted"
