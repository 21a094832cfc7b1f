# A host is always partial. A second folder becomes unreadable; then its time changes, and the folder above it is renamed.
# Even with the floor off, a policy leaves a snapshot from which that folder can be restored.
# Needs: root setpriv
mkdir -p src/never src/sales/contracts
for i in $(seq 100); do head -c 10k /dev/urandom | base64 >"src/$i.txt"; done
for i in $(seq 5); do head -c 10k /dev/urandom | base64 >"src/sales/contracts/$i.txt"; done
cp -r src/sales/contracts want
chmod 0 src/never
nights() {
	for _ in $(seq "$1"); do
		head -c 100 /dev/urandom | base64 >src/diary.txt
		exits 3 "" setpriv --bounding-set -dac_override,-dac_read_search meshvault backup --host "$HOST" src
	done
}

nights 1
echo "signed since the first backup" | tee want/6.txt >src/sales/contracts/6.txt
nights 3
chmod 0 src/sales/contracts
nights 1
touch src/sales/contracts
mv src/sales src/sales-europe
nights 3

meshvault policy floor --host "$HOST" --off --kit "$(dirname "$MESHVAULT_PROFILE")"
meshvault policy set "$HOST" --host "$HOST" --keep-last 3
meshvault policy apply --host "$HOST"
test "$(count)" -le 5
found=0
for id in $(snapshots | grep -oE '"id":"[0-9a-f]+' | cut -d'"' -f4); do
	meshvault restore "$id:$here/src" --target "$id" || same $? 3
	if diff -r want "$id"/sales*/contracts; then found=1; fi
done
same "$found" 1
