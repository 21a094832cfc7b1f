#!/bin/bash
# Another program changes one sector of a qcow2 file's data between two backups. CONTROL: QEMU makes that write.
. "$(dirname "$0")/../lib/case.bash"

cd "$W" && head -c 64M /dev/urandom >guest || setup "no disk"
for try in 1 2 3 4; do
	qemu-img convert -f raw -O qcow2 guest vm.qcow2 && save --dataset "d$try" --qcow2 vm.qcow2 --as /vda.raw >/dev/null || setup "no backup"
	if control; then
		qemu-io -f qcow2 -c 'write -q -P 0 16M 512' vm.qcow2
	else
		dd if=/dev/zero of=vm.qcow2 bs=512 seek=32768 count=1 conv=notrunc status=none
	fi || setup "no write"
	id=$(save --dataset "d$try" --qcow2 vm.qcow2 --as /vda.raw) && meshvault dump "$id:/vda.raw" --target saved || setup "no second backup"
	qemu-img compare -q -f qcow2 -F raw vm.qcow2 saved || wrong "the backup exits 0, and its snapshot differs from the disk"
done
right "each snapshot has the write"
