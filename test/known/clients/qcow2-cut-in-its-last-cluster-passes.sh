#!/bin/bash
# A qcow2 file has lost its last 60 KiB, which is less than a cluster. CONTROL: it has lost 128 KiB.
. "$(dirname "$0")/../lib/case.bash"

lost=60K
control && lost=128K
cd "$W" && head -c 4M /dev/urandom >guest && qemu-img convert -f raw -O qcow2 guest disk.qcow2 && truncate -s -$lost disk.qcow2 || setup "no image"
if ! meshvault backup -q --host web --qcow2 disk.qcow2 2>err; then
	grep -q "lost its end" err && right "the image is refused"
	setup "the backup failed: $(cat err)"
fi
meshvault dump latest "$W/disk.raw" --host web >back || setup "no restore"
cmp -s guest back && setup "the guest has lost nothing"
wrong "the backup exits 0, with zeros in place of the guest's last $lost"
