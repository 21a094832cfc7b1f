#!/bin/bash
# A restore onto ext4 without a journal exits 0, and the power is cut. CONTROL: the file system has a journal.
. "$(dirname "$0")/../lib/case.bash"

cd "$W" && mkdir -p etc/enabled new rebooted || setup "no folders"
for i in $(seq 100); do ln -s ../unit "etc/enabled/link-$i"; done
id=$(save "$W/etc") || setup "no backup"
journal=^has_journal
control && journal=has_journal
UNDO="umount -lq '$W/new' '$W/rebooted'"
for _ in 1 2 3 4 5; do # The kernel may write the inodes by chance.
	rm -f disk && truncate -s 32M disk && mkfs.ext4 -q -b 4096 -O $journal disk && mount -o loop disk new || setup "no disk"
	meshvault restore -q "$id:$W/etc" --target new/etc || setup "no restore"
	cp disk after # A copy of the device has what a power cut would leave.
	e2fsck -fy after >/dev/null 2>&1
	mount -o loop after rebooted || setup "the copy does not mount"
	diff -r --no-dereference etc rebooted/etc >/dev/null || wrong "after a power cut the disk has $(find rebooted -type l | wc -l) of its 100 symlinks"
	umount new rebooted
done
right "all is on the disk"
