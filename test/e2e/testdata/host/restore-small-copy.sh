# Needs: root
# A small file's second name is a copy where it can't be a link.
mkdir -p src/a src/b out/b
echo small >src/a/f
ln src/a/f src/b/f
backup src
mount -t tmpfs tmpfs out/b
exits 0 "it is a copy" restore "latest:$here/src" --target out
same "$(cat out/b/f)" small
