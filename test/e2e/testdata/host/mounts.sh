# Needs: root
# Neither -x nor --delete goes into what is mounted, even if that is of the same file system.
mkdir -p src/disk src/bound src/full elsewhere
touch src/full/saved src/file elsewhere/precious secret
backup src
mount -t tmpfs -o mode=700 none src/disk
mount --bind elsewhere src/bound
mount -t tmpfs none src/full
mkdir src/stray src/disk/sub
mount --bind elsewhere src/stray
touch src/disk/precious src/disk/sub/precious src/full/precious src/unwanted
exits 1 "src/stray: not deleted" restore "latest:$here/src" --target src --delete
umount src/stray
exits 0 "mounted here" restore "latest:$here/src" --target src --delete
exits 0 "mounted here" restore "latest:$here/src/disk" --target src/disk --delete
ls src/disk/precious src/disk/sub/precious src/full/precious elsewhere/precious
absent src/unwanted
same "$(stat -c %a src/disk)" 700

mount --bind secret src/file
backup -x src
same "$(meshvault ls "latest:$here/src" --host "$HOST" | xargs)" "/bound /disk /full"

# A disk that is named as a source is meant.
backup -x src src/disk
touch src/disk/stray
restore "latest:$here/src" --target src --delete
absent src/disk/stray
