# Needs: root mksquashfs
# An image that is built again has the same inodes and times, whatever is in its files.
mkdir -p tree image merged upper work
for version in 1 2; do
	echo "version $version" >tree/file
	mksquashfs tree "$version.img" -quiet -all-time 1000000
	mount -o loop "$version.img" image
	mount -t overlay overlay -o lowerdir=image,upperdir=upper,workdir=work merged
	backup image merged
	same "$(dump latest "$here/image/file")" "version $version"
	same "$(dump latest "$here/merged/file")" "version $version"
	umount merged image
done
