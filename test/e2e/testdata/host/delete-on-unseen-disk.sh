# Needs: root
# --delete enters a disk only if the snapshot shows it, also above a source or behind a symlink.
mkdir -p host/data/app host/mnt/disk/pg
ln -s mnt/disk/pg host/pg
echo stray | tee host/data/app/lock >host/pg/lock
backup --dataset without host/data/app host/pg/
mount -t tmpfs none host/data
mount -t tmpfs none host/mnt/disk
mkdir host/data/app host/mnt/disk/pg
echo text | tee host/data/app/orders >host/pg/orders
backup --dataset with host/data/app host/pg/
for folder in host/data/app host/data host/pg host; do
	exits 0 "mounted here" restore "latest:$here/$folder" --dataset without --target "$folder" --delete
	ls host/data/app/orders host/pg/orders
done
for folder in host/data/app host/data host/pg; do
	touch host/data/app/unwanted host/pg/unwanted
	restore "latest:$here/$folder" --dataset with --target "$folder" --delete
	same "$(find "$folder/" -type f -printf %f)" orders
done
touch host/data/app/unwanted host/pg/unwanted
restore "latest:$here/host" --dataset with --target host --delete
absent host/data/app/unwanted
absent host/pg/unwanted

# A plain folder on some other disk is mirrored.
mkdir -p host/mnt/disk/app
touch host/mnt/disk/app/unwanted
restore "latest:$here/host/data/app" --dataset without --target host/mnt/disk/app --delete
same "$(ls host/mnt/disk/app)" lock

# A copy that is said to stand for a disk, or for a folder on it, counts as that disk.
mkdir -p nightly/data/app copy
echo newer | tee nightly/data/app/orders >copy/orders
for map in nightly/data=host/data nightly/data/app=host/data/app copy=host/data/app; do
	backup --dataset frozen "${map%=*}" --map-path "$here/${map%=*}=$here/${map#*=}"
	touch host/data/app/unwanted
	restore "latest:$here/host/data/app" --target host/data/app --delete
	same "$(cat host/data/app/orders) $(ls host/data/app)" "newer orders"
done

# What lies under the mount point has nothing in common with the disk, and does not count.
mkdir under
echo stray >under/README
backup --dataset under under --map-path "$here/under=$here/host/data"
exits 0 "mounted here" restore "latest:$here/host/data" --dataset under --target host/data --delete
ls host/data/app/orders

# One mark does not say which of two disks behind a symlink was there.
umount host/mnt/disk
mount -t tmpfs none host/mnt
mkdir -p host/mnt/disk/pg
echo stray >host/pg/lock
backup --dataset outer host/pg/
mount -t tmpfs none host/mnt/disk
mkdir host/mnt/disk/pg
echo text >host/pg/orders
exits 0 "mounted here" restore "latest:$here/host/pg" --dataset outer --target host/pg --delete
ls host/pg/orders
