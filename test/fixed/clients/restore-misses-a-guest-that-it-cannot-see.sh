#!/bin/bash
# A QEMU that takes no locks has a disk open, and a restore in a container is aimed at that. CONTROL: QEMU takes its locks.
. "$(dirname "$0")/../lib/case.bash"

locking=off
control && locking=on
cd "$W" && head -c 1M /dev/urandom >disk && id=$(save "$W/disk") && head -c 1M /dev/urandom >disk && cp disk live || setup "no backup"
qemu-nbd --fork --persistent --pid-file "$W/pid" --socket "$W/socket" --image-opts "driver=raw,file.filename=$W/disk,file.locking=$locking" || setup "no guest"
UNDO="kill $(cat pid)"
unshare --pid --fork --mount-proc meshvault image restore "$id:$W/disk" --target disk
cmp -s disk live && right "the guest keeps its disk"
wrong "the restore has overwritten a disk in use"
