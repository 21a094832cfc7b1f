#!/usr/bin/env bash
# One job saves a disk that is mounted only for it, and a later one the folder around the bare mount point.
# `restore-hosts --delete` must spare the sources of both. In the control the mount point is removed after use.
. "$(dirname "$0")/host.bash"

mkdir srv && echo page >srv/index.html
disk "$W/srv/archive"
echo contracts >srv/archive/2026.tar
save "$W/srv/archive" >/dev/null || setup "the first backup failed"
umount srv/archive || setup "the disk stays mounted"
control && rmdir srv/archive
save "$W/srv" >/dev/null || setup "the second backup failed"

meshvault restore-hosts web --target out --delete --verify >said 2>&1
code=$?
cat said >&2
[ -f "out/web/default$W/srv/index.html" ] || setup "the later job was not restored"
[ -f "out/web/default$W/srv/archive/2026.tar" ] && right "the files of both jobs are back"
[ $code != 0 ] && right "exit $code says that something is amiss"
wrong "exit 0 and \"$(tail -1 said)\", but none of the disk's files is in the target"
