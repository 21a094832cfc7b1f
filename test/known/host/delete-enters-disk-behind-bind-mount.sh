#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# data is bound to a folder of the disk at pool, as the volume of a container is. It is saved while that
# disk is not mounted. CONTROL: the disk is mounted at data itself.
mkdir -p pool/data data
control || mount --bind pool/data data || setup "no bind mount"
undo "umount -l '$W/data'"
echo stray >data/lock
id=$(save "$W/data") || setup "no backup"
if control; then
	memory "$W/data"
else
	umount data && memory "$W/pool" && mkdir pool/data && mount --bind pool/data data || setup "no disk"
fi
echo text >data/orders

said=$(meshvault restore "$id:$W/data" --target "$W/data" --delete 2>&1) || setup "no restore: $said"
echo "$said"
[ -e data/orders ] && right "--delete leaves the disk alone"
wrong "--delete exits 0 with $(grep -c warning <<<"$said") warnings, and has emptied a disk that the backup never saw"
