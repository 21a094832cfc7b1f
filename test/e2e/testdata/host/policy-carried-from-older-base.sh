# Needs: root setpriv
# A host is always partial. A file is saved by a backup that its cache knows nothing of, and then becomes unreadable.
# Even with the floor off, a policy leaves a snapshot that has the file.
mkdir -p src/never src/books
for i in $(seq 100); do echo "$i" >"src/$i"; done
echo text >src/books/ledger
night() { exits 3 "" setpriv --bounding-set -dac_override,-dac_read_search meshvault backup --host "$HOST" src "$@"; }
meshvault policy floor --host "$HOST" --off --kit "$(dirname "$MESHVAULT_PROFILE")"
meshvault policy set "$HOST" --host "$HOST" --keep-last 1 --force

backup src
chmod 0 src/never
for name in after-complete after-partial; do
	chmod 755 src/books
	echo text >src/books/$name
	night --no-cache
	chmod 0 src/books
	for _ in 1 2 3; do night; done
	meshvault policy apply --host "$HOST"
	meshvault find $name --host "$HOST" | grep -F "books/$name"
	test "$(count)" -le 4
done

# Nights without a cache add none that must stay.
for _ in 1 2 3 4; do night --no-cache; done
meshvault policy apply --host "$HOST"
test "$(count)" -le 4
