#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# data is bound to a folder of the disk at pool. One job saves data/app, and a later one does so while
# that disk is not mounted. CONTROL: both name data itself.
memory "$W/pool"
mkdir -p pool/data/app data etc opt
echo text | tee etc/hosts opt/tool >pool/data/app/orders
mount --bind pool/data data || setup "no bind mount"
undo "umount -l '$W/data'"
source=$W/data/app
control && source=$W/data
save "$source" "$W/etc" >/dev/null || setup "no backup"
umount data pool || setup "no unmount"
mkdir -p pool/data/app
mount --bind pool/data data || setup "no bind mount"
save "$source" "$W/opt" >/dev/null || setup "no backup"

said=$(meshvault restore-hosts web --target out 2>&1) || setup "no restore: $said"
echo "$said"
[ -e "out/web/default$W/etc/hosts" ] || setup "the earlier job is not restored"
[ -e "out/web/default$W/data/app/orders" ] && right "the target has the files of the disk"
wrong "restore-hosts exits 0 with $(grep -c warning <<<"$said") warnings, and leaves out the files of the disk"
