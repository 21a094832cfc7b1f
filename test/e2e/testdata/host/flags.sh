# Needs: root chattr mkfs.ext4
flags() { (cd "$1" && lsattr -d dir dir/locked log twin); }
disk ext4 ext4
mkdir -p ext4/src/dir
cd ext4
echo good | tee src/dir/locked src/log
ln src/dir/locked src/twin
backup src
chattr +i src/dir/locked src/dir
chattr +adA src/log
backup src
restore "latest:$PWD/src" --target copy --verify
same "$(flags copy)" "$(flags src)"
[ copy/twin -ef copy/dir/locked ]

# The restore lifts the locks that it will set again.
echo more >>copy/log
chattr -i copy/dir
touch copy/dir/stray
chattr +i copy/dir
restore "latest:$PWD/src" --target copy --delete --verify
diff -r src copy
same "$(flags copy)" "$(flags src)"

mkdir bare
mount -t ramfs none bare
exits 0 "chattr +adA" restore "latest:$PWD/src" --target bare
diff -r src bare
