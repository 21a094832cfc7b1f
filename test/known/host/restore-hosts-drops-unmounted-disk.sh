#!/usr/bin/env bash
# Two jobs of a dataset name srv, and a disk below it is mounted only for the first. Control: the second does not name srv.
. "$(dirname "$0")/host.bash"

mkdir -p etc home srv/archive
touch -d yesterday srv/archive
echo text | tee etc/conf srv/index >home/notes
memory "$W/srv/archive"
echo text >srv/archive/contracts
save etc srv >/dev/null || setup "the first backup failed"
umount srv/archive || setup "the disk stays mounted"
sources=(home srv)
control && sources=(home)
save "${sources[@]}" >/dev/null || setup "the second backup failed"

meshvault restore-hosts web --target out --verify >said 2>&1 || right "restore-hosts does not say that all is well"
[ -f "out/web/default$W/srv/archive/contracts" ] && right "the disk is restored"
wrong "srv/archive is empty, with exit 0 and \"$(tail -1 said)\""
