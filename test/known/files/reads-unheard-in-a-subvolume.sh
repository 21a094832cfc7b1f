#!/bin/bash
# A saved log in a btrfs subvolume moves to another disk, and the next is renamed into its place. CONTROL: a plain folder on the same btrfs.
. "$(dirname "$0")/../lib/case.bash"
. "$(dirname "$0")/midway.bash"

cd "$W" && mkdir -p srv archive && truncate -s 600M img && mkfs.btrfs -q img >/dev/null && mount -o loop img srv && mount -t tmpfs none archive || setup "no disks"
UNDO="umount $W/archive $W/srv"
if control; then mkdir srv/a; else btrfs -q subvolume create srv/a; fi
mkdir srv/z; echo day >srv/a/log
id=$(midway "$W/srv" "mv srv/a/log archive; echo next >srv/a/tmp; mv srv/a/tmp srv/a/log; touch srv/z/lock; rm srv/z/lock") || setup "the backup failed"
meshvault restore -q "$id:$W/srv" --target back || setup "no restore"
grep -rqx day back && right "the snapshot has the saved log"
wrong "the backup exits 0 without the log that it had saved"
