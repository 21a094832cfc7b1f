# Needs: root mkfs.ext4 mkfs.xfs
# --delete knows a disk again after it has been unplugged, and takes no other for it, however alike.
mkdir disk data
plug() {
	mount -o loop "$1.img" disk
	mkdir -p disk/app
	mount --bind "disk/$2" data
}
mirror() { restore "latest:$here/data" --target data --delete "$@"; }
for kind in ext4 xfs; do
	for name in saved other; do
		rm -f $name.img
		truncate -s 320M $name.img
		mkfs.$kind -q $name.img
	done
	for bound in app .; do
		plug saved $bound
		echo text >data/orders
		backup data
		umount data disk

		plug other $bound
		echo text >data/precious
		exits 1 "--trust-mounts" mirror
		ls data/precious
		mirror --trust-mounts
		absent data/precious
		umount data disk

		plug saved $bound
		touch data/unwanted
		mirror
		absent data/unwanted
		umount data disk
	done
done

# Two folders of one disk are told apart without /proc.
mkdir one two
touch one/orders two/precious
mount -t tmpfs none /proc
mount --bind one data
backup data
mount --bind two data
exits 1 "--trust-mounts" mirror
umount /proc
ls two/precious
