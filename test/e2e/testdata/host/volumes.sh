# Needs: root
# A folder of a disk that is mounted by itself, as the volume of a container is, counts as that folder.
mkdir -p host/data/app volume under etc snap/data/app
echo stray >host/data/app/lock
mount --bind host/data/app under
mount -t tmpfs none host/data
mkdir host/data/app
mount --bind host/data/app volume
mount --bind host/data/app snap/data/app
echo old | tee etc/hosts volume/orders >volume/deleted
contained() {
	unshare --mount sh -ec 'umount host/data; mount --bind "$0" host/data/app; meshvault backup --host "$HOST" --dataset "$0" host/data/app' "$1"
}
for dataset in volume mapped under host; do backup --dataset $dataset host/data/app etc; done
rm volume/deleted
echo new >volume/orders

counts() {
	restore "latest:$here/host/data/app" --target "latest/$1"
	diff -r volume "latest/$1"
	meshvault restore-hosts "$HOST" --dataset "$1" --target out --verify 2>said
	diff -r volume "out/$HOST/$1$here/host/data/app"
	same "$(grep -c warning said)" 0
	for folder in host/data/app host/data host; do
		touch volume/unwanted
		restore "latest:$here/$folder" --dataset "$1" --target "$folder" --delete
		absent volume/unwanted
	done
}
contained volume
counts volume
echo text >volume/added
backup --dataset mapped snap/data/app --map-path "$here/snap=$here/host"
counts mapped
echo text >volume/more
backup --dataset host host/data/app
counts host

# The volume may have been taken from under the mount point.
contained under
exits 1 "lacks some or all" restore "latest:$here/host/data/app" --target latest/under
exits 0 "without that disk" meshvault restore-hosts "$HOST" --dataset under --target out
same "$(ls "out/$HOST/under$here/host/data/app" | xargs)" "deleted lock orders"
for folder in host/data/app host/data host; do
	exits 0 "mounted here" restore "latest:$here/$folder" --dataset under --target "$folder" --delete
	ls volume/orders
done
