# A pattern that names something in the snapshot is not also read as a path in the target.
mkdir -p root/data "root$here/mnt/data" root/other
touch root/data/orders "root$here/mnt/data/scratch"
backup root --map-path root=/
restore latest --target mnt --exclude "$here/mnt/data" --exclude "$here/mnt/other"
test -e mnt/data/orders
absent "mnt$here/mnt/data"
absent mnt/other
exits 1 "which is meant" restore latest --target mnt --exclude "$here/mnt/data" --delete
