# Needs: root fusermount3 setpriv
# A folder that is stored as / lets no more people in through a mount than it did on the host.
mkdir -m 755 open mnt
mkdir -m 700 private
for folder in open private; do install -m 644 /dev/null $folder/file; done
save() { backup --json --dataset "$1" --map-path "$here/$1=/" "$1" | grep -oE '"id":"[0-9a-f]+"' | tail -1 | cut -d'"' -f4; }
open=$(save open) private=$(save private)
meshvault mount mnt --host "$HOST" --allow-other &
mount=$!
trap 'kill "$mount" || true' EXIT
until [ -d mnt/ids ]; do kill -0 "$mount" && sleep 0.1; done
other() { (cd mnt && setpriv --reuid 65534 --regid 65534 --clear-groups "$@"); }
other cat "ids/$open/file"
cat "mnt/ids/$private/file"
exits 1 "Permission denied" other cat "ids/$private/file"
