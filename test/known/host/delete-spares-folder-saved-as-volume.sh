#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# data is a disk. The backup runs as in a container, which has only data/app of it, as a volume under the
# same path. The restore runs on the host. CONTROL: the backup runs on the host too.
memory "$W/data"
mkdir data/app volume
echo text >data/app/orders
if control; then
	save "$W/data/app"
else
	unshare --mount sh -ec 'mount --bind data/app volume; umount data; mkdir data/app; mount --bind volume data/app
		meshvault backup -q --host web data/app'
fi >/dev/null || setup "no backup"
touch data/app/unwanted

meshvault restore "latest:$W/data/app" --host web --target "$W/data/app" --delete || setup "no restore"
[ -e data/app/unwanted ] || right "--delete mirrors the folder"
wrong "--delete exits 0 and deletes nothing, though the snapshot has all of that very folder, and marks it as mounted"
