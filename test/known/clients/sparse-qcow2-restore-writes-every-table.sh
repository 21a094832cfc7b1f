#!/bin/bash
# A disk of 64 GiB with 1 MiB of data is restored into a new qcow2 file. CONTROL: it has 1 GiB.
. "$(dirname "$0")/../lib/case.bash"

size=64G
control && size=1G
cd "$W" && head -c 1M /dev/urandom >guest && truncate -s $size guest && id=$(save "$W/guest") || setup "no backup"
meshvault image restore "$id:$W/guest" --target disk.qcow2 || setup "no restore"
taken=$(($(stat -c %s disk.qcow2) >> 20))
[ "$taken" -lt 3 ] && right "the file takes $taken MiB"
wrong "the file takes $taken MiB"
