#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# data is a disk. A job saves data/app on the host. A later one runs as in a container, which has only that
# folder of the disk, as a volume under the same path. CONTROL: it runs on the host too.
memory "$W/data"
folder=$W/data/app
mkdir data/app volume etc
echo old | tee etc/hosts data/app/{orders,deleted} >data/app/same
save "$folder" "$W/etc" >/dev/null || setup "no backup"
echo new >data/app/orders
rm data/app/deleted
if control; then
	save "$folder"
else
	unshare --mount sh -ec 'mount --bind data/app volume; umount data; mkdir data/app; mount --bind volume data/app
		meshvault backup -q --host web data/app'
fi >/dev/null || setup "no backup"

seen=
meshvault restore-hosts web --target out || seen="restore-hosts exits $?; "
[ -e "out/web/default$folder/orders" ] || setup "nothing is restored"
[ -e "out/web/default$folder/deleted" ] && seen="${seen}a deleted file is back"
[ -z "$seen" ] && right "the newer job counts"
wrong "$seen"
