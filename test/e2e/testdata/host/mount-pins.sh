# Needs: root fusermount3
# A snapshot is not freed while it is read through a mount.
mkdir src other mnt
head -c 20M /dev/urandom >src/file
echo other >other/file
id=$(backup --json src | grep -oE '"id":"[0-9a-f]+"' | tail -1 | cut -d'"' -f4)
backup other
meshvault mount mnt --host "$HOST" &
mount=$!
trap 'kill "$mount" || true' EXIT
until [ -d mnt/ids ]; do kill -0 "$mount" && sleep 0.1; done
exec 3<"mnt/ids/$id$here/src/file"
dd bs=1 count=1 <&3 >copy
meshvault forget "$id"
exits 1 "in use" meshvault trash empty "$id" --kit "$(dirname "$MESHVAULT_PROFILE")"
cat <&3 >>copy
exec 3<&-
cmp copy src/file
