# Needs: root mkfs.ext4 fsfreeze
disk ext4 mnt
loop=$(findmnt -no SOURCE mnt)
mkdir dev
cp -a "$loop" dev/disk
ln -s disk dev/alias
trap 'fsfreeze -u mnt 2>/dev/null || true' EXIT
for text in first second; do
	yes "the $text text" | head -c 4096 | dd of=mnt/file conv=notrunc status=none
	fsfreeze -f mnt
	backup dev/disk dev/alias --force
	fsfreeze -u mnt
done
dump latest "$here/dev/disk" | grep -qa "the second text"

# A restore leaves a device's names alone, and dump writes onto one only if that is safe.
exits 1 "a device is in the way" restore "latest:$here/dev" --target dev --verify
[ -b dev/disk ]
[ -L dev/alias ]
exits 1 "in use" dump latest "$here/dev/disk" --target dev/alias --replace
truncate -s 1M small
spare=$(losetup -f --show small)
trap 'losetup -d "$spare"' EXIT
exits 1 "nothing was written" dump latest "$here/dev/disk" --target "$spare"
truncate -s 320M small
losetup -c "$spare"
dump latest "$here/dev/disk" --target "$spare"
exits 1 "give --replace" dump latest "$here/dev/disk" --target "$spare"
dump latest "$here/dev/disk" --target "$spare" --replace
exits 1 "nothing was written" dump latest --target "$spare"
dump latest "$here/dev/disk" | cmp - "$spare"
dump latest "$here/dev/disk" | cmp - small
