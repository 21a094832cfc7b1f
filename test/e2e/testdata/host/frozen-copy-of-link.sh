# Needs: root
# A mounted copy of a plain folder is no disk, also if a symlink leads to that folder.
mkdir real etc nightly
ln -s real home
echo old | tee etc/hosts home/orders >home/deleted
mount -t tmpfs none nightly
cp -a home/. nightly
backup nightly etc --map-path "$here/nightly=$here/home"
echo new >home/orders
rm home/deleted
backup home/
restore "latest:$here/home" --target latest
diff -r real latest
meshvault restore-hosts "$HOST" --target out --verify
diff -r real "out/$HOST/default$here/home"
