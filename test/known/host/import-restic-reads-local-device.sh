#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

export RESTIC_REPOSITORY=$W/repo RESTIC_PASSWORD=test RESTIC_CACHE_DIR=$W/restic-cache
# restic saves a device that is named as a node without data. The importing machine has a disk of its own under that number.
truncate -s 1M own.img && loop own.img
mkdir -p web/etc && echo a >web/etc/a && echo b >web/etc/b && cp -a "$LOOP" web/disk
sources=("$W/web/etc" "$W/web/disk")
control && sources=("$W/web")
restic -q init && restic -q backup --host web "${sources[@]}" || setup "no restic snapshot"
rm -r web && echo "secret of the importing machine" | dd of="$LOOP" conv=fsync status=none
"$MESHVAULT_CHECKOUT/examples/import-restic" || right "the import exits $?"
meshvault dump latest "$W/web/disk" --host web 2>/dev/null | grep -aq "secret of the importing machine" &&
	wrong "the import exits 0, and web's snapshot holds the bytes of a disk of the importing machine"
right "the device is a node without data, as restic has it"
