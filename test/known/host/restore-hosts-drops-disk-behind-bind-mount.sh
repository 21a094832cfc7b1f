#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# srv/www is bound to a folder of a disk. The later of two jobs runs while that disk is not mounted,
# so the empty folder under its mount point is bound there. CONTROL: nothing is bound then.
mkdir -p big/www srv/www etc opt
echo text | tee etc/hosts opt/tool >srv/index
memory "$W/big"
mkdir big/www
echo text >big/www/contracts
mount --bind big/www srv/www || setup "no bind mount"
undo "umount -l '$W/srv/www'"
save "$W/srv" "$W/etc" >/dev/null || setup "no backup"
umount srv/www big || setup "the disk stays"
control || mount --bind big/www srv/www
save "$W/srv" "$W/opt" >/dev/null || setup "no backup"

meshvault restore-hosts web --target all 2>restore.log || right "restore-hosts is in doubt"
cat restore.log
[ -e "all/web/default$W/srv/www/contracts" ] && right "the disk's files are back"
grep -q warning restore.log && right "restore-hosts warns"
wrong "exit 0, no warning, and nothing of the disk that the earlier job saved"
