# Needs: root mkfs.xfs xfs_io
# A dump that has exited 0 is on the disk.
head -c 100k /dev/urandom >file
backup file
cut_power() {
	xfs_io -x -c shutdown "$1"
	cp .xfs.img "$1.img"
	rm .xfs.img
	mount -o loop,nouuid "$1.img" "$1"
	cmp file "$1/copy"
}
disk xfs named
dump latest "$here/file" --target named/copy
cut_power named
disk xfs redirected
dump latest "$here/file" >redirected/copy
cut_power redirected
