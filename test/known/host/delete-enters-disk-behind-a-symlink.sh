#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# A job for pg, a link to mnt/disk/pg, runs while that disk is not mounted. Then the disk is back.
# CONTROL: the link leads to the top of the disk.
behind=mnt/disk/pg
control && behind=mnt/disk
mkdir -p $behind
ln -s $behind pg
echo 1 >pg/lock
save "$W/pg/" >/dev/null || setup "no backup"
memory "$W/mnt/disk"
mkdir -p $behind
echo orders >pg/orders

meshvault restore "latest:$W/pg" --host web --target "$W/pg" --delete
code=$?
[ -e pg/orders ] && right "--delete stops at the disk"
wrong "exit $code, and the files of a disk that no backup has seen are deleted"
