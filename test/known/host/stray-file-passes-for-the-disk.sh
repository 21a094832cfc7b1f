#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# home is a disk of its own, with a job of its own. Its mount point holds one forgotten file.
mkdir -p host/etc host/home frozen
echo a >host/etc/hosts
control || echo "not mounted" >host/home/README
disk "$W/host/home"
mkdir host/home/ann && echo "a year of work" >host/home/ann/thesis
home=$(save --dataset home "$W/host/home") || setup "no backup"
# Like an LVM snapshot of the root disk, a bind mount shows what lies under the mount points.
mount --bind host frozen || setup "no bind mount"
undo "umount -l '$W/frozen'"
save --dataset system "$W/frozen" --map-path "$W/frozen=$W/host" >/dev/null || setup "no backup"

meshvault restore "latest:$W/host/home" --host web --target "$W/host/home" --delete 2>restore.log
code=$?
cat restore.log
[ -e host/home/ann/thesis ] && right "exit $code, and the disk has its files"
wrong "exit $code with $(grep -c warning restore.log) warnings, ${home:0:8} is passed over, and the disk now holds only $(find host/home -mindepth 1 -printf '%P ')"
