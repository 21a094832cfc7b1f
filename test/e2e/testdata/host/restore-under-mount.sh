# Needs: root
# What lies under a mount point does not pass for the disk.
mkdir -p host/{home/ann,srv,db} frozen copy
echo stray | tee host/home/{,ann/}README host/srv/README >host/db/old
mount -t tmpfs none host/home
mount -t tmpfs none host/srv
mkdir host/home/ann host/srv/www
echo text | tee host/home/ann/thesis >host/srv/www/index
backup --dataset home host/home
backup --dataset sites host/srv/*
mount --bind host/db copy
backup --dataset db copy --map-path "$here/copy=$here/host/db"
mv host/db/{old,new}
mount --bind host frozen
backup --dataset system frozen --map-path "$here/frozen=$here/host"

for folder in home home/ann; do
	exits 0 "of dataset system is newer" restore "latest:$here/host/$folder" --target "out/$folder"
	diff -r "host/$folder" "out/$folder"
done
exits 1 "of dataset sites" restore "latest:$here/host/srv" --target sites
for folder in home home/ann; do
	exits 0 "mounted here" restore "latest:$here/host/$folder" --dataset system --target "host/$folder" --delete
	ls host/home/ann/thesis
done

# A frozen copy of a plain folder is no disk.
restore "latest:$here/host/db" --target db
same "$(ls db)" new

# A disk that was saved is mirrored, whichever job saved it.
rm host/home/{,ann/}README
backup --dataset live host
for job in home:home live:home live:home/ann; do
	touch host/home/ann/unwanted
	restore "latest:$here/host/${job#*:}" --dataset "${job%:*}" --target "host/${job#*:}" --delete
	same "$(ls host/home/ann)" thesis
done

# A job that names the disk may have run without it.
backup --dataset home frozen/home --map-path "$here/frozen=$here/host"
exits 0 "mounted here" restore "latest:$here/host" --dataset home --target host --delete
ls host/home/ann/thesis
