# Needs: root mkfs.exfat mount.exfat-fuse
# Names that the target takes for one don't replace each other, also when the restore is repeated.
mkdir -p src/Dir src/dir card
echo upper | tee src/Report >src/Dir/f
echo lower | tee src/report >src/dir/f
backup src
truncate -s 32M card.img
mkfs.exfat card.img
loop=$(losetup --find --show card.img)
trap 'umount card; losetup -d "$loop"' EXIT
mount.exfat-fuse "$loop" card
exits 0 "may take" restore "latest:$here/src" --target card/out --dry-run
touch card/other
exits 1 "takes its name for" restore "latest:$here/src" --target card/out --dry-run
absent card/out
exits 0 "" restore "latest:$here/src" --target out --dry-run
same "$(grep -c "its name for" .said)" 0
for _ in 1 2; do
	exits 1 "2 paths could not" restore "latest:$here/src" --target card/out
	same "$(cat card/out/Report card/out/Dir/f | xargs)" "upper upper"
done
restore "latest:$here/src" --target out
diff -r src out
