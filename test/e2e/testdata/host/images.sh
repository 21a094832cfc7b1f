# Needs: root mksquashfs
# Two reproducible images have the same inodes, sizes and times. Neither passes for the other.
for release in 1.0 1.1; do
	mkdir -p "build/$release" "app/$release"
	echo "version $release" >"build/$release/VERSION"
	mksquashfs "build/$release" "$release.img" -quiet -no-progress -all-time 1700000000
	mount -o loop,ro "$release.img" "app/$release"
	backup app
done
same "$(dump latest "$here/app/1.1/VERSION")" "version 1.1"
same "$(backup app --json | field bytes_read)" 0
