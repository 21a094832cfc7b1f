#!/bin/bash
# A saved log on an overlay, as in a container, moves to another disk, and the next is renamed into its place. CONTROL: no overlay.
. "$(dirname "$0")/../lib/case.bash"
. "$(dirname "$0")/midway.bash"

cd "$W" && mkdir srv archive disk && truncate -s 600M img && mkfs.ext4 -q img && mount -o loop img disk && mount -t tmpfs none archive || setup "no disks"
UNDO="umount $W/archive $W/srv $W/disk"
mkdir disk/lower disk/upper disk/work
how=(-t overlay none -o "lowerdir=disk/lower,upperdir=disk/upper,workdir=disk/work")
control && how=(--bind disk/upper)
mount "${how[@]}" srv || setup "no overlay"
mkdir srv/a srv/z; echo day >srv/a/log
id=$(midway "$W/srv" "mv srv/a/log archive; echo next >srv/a/tmp; mv srv/a/tmp srv/a/log; touch srv/z/lock; rm srv/z/lock")
status=$?
[ $status = 3 ] && right "the snapshot is partial"
[ $status = 0 ] || setup "the backup failed"
meshvault restore -q "$id:$W/srv" --target back || setup "no restore"
grep -rqx day back && right "the snapshot has the saved log"
wrong "the backup exits 0 without the log that it had saved"
