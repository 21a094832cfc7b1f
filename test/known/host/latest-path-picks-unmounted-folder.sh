#!/usr/bin/env bash
# One job mounts a disk, saves it and unmounts it. The next saves the folder around the bare mount point.
# `restore latest:/PATH` must not give an empty folder in silence. In the control the mount point is removed after use.
. "$(dirname "$0")/host.bash"

mkdir -p srv/archive image && echo page >srv/index.html && echo contracts >image/2026.tar
truncate -s 16M disk.img && mkfs.ext4 -q -d image disk.img || setup "no disk"
undo "umount -l '$W/srv/archive'"
after="umount srv/archive"
control && after="$after && rmdir srv/archive"
cat >backup.toml <<END
host = "web"
[[job]]
name = "archive"
before = "mount -o loop,ro disk.img srv/archive"
paths = ["$W/srv/archive"]
after = "$after"
[[job]]
name = "system"
paths = ["$W/srv"]
END
meshvault backup -q --config "$W/backup.toml" || setup "the backups failed"

meshvault restore "latest:$W/srv/archive" --host web --target out 2>err
code=$?
cat err >&2
[ -f out/2026.tar ] && right "the disk's files are back"
{ [ $code != 0 ] || grep -q warning err; } && right "the restore says that another job has more"
wrong "exit 0 and no warning, with $(find out -type f | wc -l) files"
