#!/usr/bin/env bash
here=$(cd "$(dirname "$0")" && pwd)
. "$here/host.bash"

# A program saves its files safely: it writes a new one, and renames that over the old. So each of the
# 2,000 names exists at every moment. The folder is on btrfs. CONTROL: it is on ext4.
if control; then
	disk "$W/data"
else
	# The image is what "mkfs.btrfs --mixed -m single -d single" makes of 64 MiB.
	zstd -qd "$here/btrfs.img.zst" -o image && mkdir data && mount -o loop image data || setup "no btrfs"
	undo "umount -l '$W/data'"
fi
mkdir data/orders && for i in $(seq 2000); do echo old >"data/orders/order$i"; done
python3 -c '
import os, random, time
while True:
    with open("data/orders/new", "w") as f:
        f.write("new")
    os.rename("data/orders/new", f"data/orders/order{random.randint(1, 2000)}")
    time.sleep(.001)' &
undo "kill $!; wait $!"

for try in $(seq 40); do
	id=$(set -o pipefail; save "$W/data/orders" 2>said) || continue
	saved=$(meshvault ls "$id" "$W/data/orders" | grep -c '/order[0-9]')
	[ "$saved" = 2000 ] || wrong "backup $try exits 0 with $(grep -c 'not saved' said) files named, and has $saved of 2000"
done
[ -n "${saved:-}" ] || setup "no backup exits 0: $(cat said)"
right "each backup has all the files"
