# A pattern that names something in the snapshot is not also read as a path in the target.
mkdir -p root/data "root$here/mnt/data" root/other
touch root/data/orders "root$here/mnt/data/scratch"
backup root --map-path root=/
restore latest --target mnt --exclude "$here/mnt/data" --exclude "$here/mnt/other"
test -e mnt/data/orders
absent "mnt$here/mnt/data"
absent mnt/other
exits 1 "which is meant" restore latest --target mnt --exclude "$here/mnt/data" --delete

# Two readings that come to the same folder are one meaning.
mkdir -p srv/app/{cache,lib} new/srv/app/cache
touch srv/app/{cache/page,lib/code} new/srv/app/{cache/kept,stray}
backup srv --dataset app
restore "latest:$here/srv/app" --dataset app --target new/srv/app --exclude app/cache --delete
same "$(cd new/srv/app && echo */* s*)" "cache/kept lib/code s*"
