# Needs: root
# Without root, folders whose modes keep their owner out split no hard link, and stop no second restore.
mkdir -p src/a/b src/many src/z
echo shared >src/a/b/first
touch src/many/{1..3000}
ln src/a/b/first src/z/second
chmod 0 src/a/b
chmod 200 src/a
chmod 100 src
backup src
as_user() { unshare --map-user=4001 --map-group=4001 meshvault restore --host "$HOST" "latest:$here/src" --target out "$@"; }
check() {
	same "$(stat -c %i out/a/b/first)" "$(stat -c %i out/z/second)"
	same "$(stat -c %a out out/a out/a/b | xargs)" "100 200 0"
}
as_user
check
rm out/z/second
as_user
check
as_user --delete
check
