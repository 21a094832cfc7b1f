# Needs: root mkfs.btrfs btrfs
# Where --delete can't tell that a disk is the saved one, it fails if that leaves anything to delete, and only then.
mkdir -p host/data
mount -t ramfs none host/data # Like NFS, it has no identity.
mkdir host/data/sub
echo text >host/data/sub/orders
backup host/data
for folder in host host/data host/data/sub; do
	mirror() { restore "latest:$here/$folder" --target "$folder" --delete "$@"; }
	rm host/data/sub/orders
	exits 0 "" mirror
	same "$(grep -c '^warning' .said)" 0

	mv host/data/sub/orders{,.locked}
	mirror --exclude '*.locked' --dry-run
	exits 1 "--trust-mounts" mirror --dry-run
	exits 1 "--trust-mounts" mirror
	ls host/data/sub/orders{,.locked}
	mirror --trust-mounts
	absent host/data/sub/orders.locked
done

# A btrfs subvolume is known again, and its snapshot does not pass for it.
disk btrfs pool
btrfs subvolume create pool/saved
touch pool/saved/orders
mkdir volume
mount --bind pool/saved volume
backup volume
touch volume/stray
btrfs subvolume snapshot pool/saved pool/copy
restore "latest:$here/volume" --target volume --delete
absent volume/stray
mount --bind pool/copy volume
exits 0 "leaves this folder alone" restore "latest:$here/volume" --target volume --delete
ls volume/stray
