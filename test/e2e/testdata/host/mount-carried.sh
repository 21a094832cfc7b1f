# Needs: root fusermount3
# A mount warns once when carried files are read, and not before.
mkdir etc books mnt
echo march | tee etc/hosts books/ledger >books/prices
backup etc books
rm -r books
exits 3 "" backup etc books
meshvault mount mnt --host "$HOST" >log 2>&1 &
trap 'kill $!; wait' EXIT
for _ in $(seq 600); do mountpoint -q mnt && break; sleep .1; done
top=mnt/hosts/$HOST/latest$here
cat "$top/etc/hosts"
same "$(grep -c 'old copy' log)" 0
same "$(cat "$top"/books/* | xargs)" "march march"
same "$(grep -c 'books: it is an old copy' log)" 1
