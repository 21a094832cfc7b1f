# Needs: root
# A folder that was bound from under the mount point of a disk does not pass for that disk's.
mkdir -p "my pool/data/app" host/data big
mount --bind "my pool/data" host/data
echo stray >host/data/app/lock
backup --dataset without host/data

mirrors() {
	for folder in host/data/app host/data host; do
		touch host/data/app/unwanted
		restore "latest:$here/$folder" --dataset "$1" --target "$folder" --delete
		absent host/data/app/unwanted
	done
}
spares() {
	mkdir -p "my pool/data/app"
	mount --bind "my pool/data" host/data
	echo text >host/data/app/orders
	for folder in host/data/app host/data host; do
		exits 0 "mounted here" restore "latest:$here/$folder" --dataset without --target "$folder" --delete
		ls host/data/app/orders
	done
}
mirrors without
umount host/data
mount -t tmpfs none "my pool"
spares
backup --dataset with host/data
mirrors with

# Nor does it if the disk repeats the folder's whole path.
umount host/data "my pool"
mount --bind "my pool" big
inner=$(findmnt --noheadings --output FSROOT big)
umount big
mount -t tmpfs none big
mkdir -p "big$inner"
mount --bind "big$inner" "my pool"
spares
