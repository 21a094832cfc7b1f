# Needs: root
yes "the disk's bytes" | head -c 1048576 >image
loop=$(losetup -f --show image)
trap 'losetup -d "$loop"' EXIT
mkdir dev
cp -a "$loop" dev/disk

# A device means its bytes, however it is named.
printf '%s\n' "$here/image" "$here/dev/disk" >list
backup --files-from list
dump latest "$here/dev/disk" | cmp - image

# A list from find does not mean every disk, and the backup says so.
find "$here/dev" >found
exits 0 "without its bytes" backup --files-from found --dataset found
backup dev/disk --files-from found --dataset both
dump latest "$here/dev/disk" --dataset both | cmp - image

# One that has gone is not an empty image.
truncate -s 0 image
losetup -c "$loop"
exits 3 "still connected" backup --files-from list
