# midway FOLDER COMMAND [WRAPPER...] backs up a folder, and runs the command once the walk has passed the names before "m", and
# before it reaches those after it. It prints the snapshot's ID if the backup exits 0.
midway() {
	touch "$1/a/gate" "$1"/m-gate-{0..9} && sleep 3 && save "$1" >/dev/null || return
	python3 "$MESHVAULT_CHECKOUT/test/known/files/midway.py" "$1" "$2" "${@:3}" meshvault backup -q --json --host web "$1" >"$W/out.json" &&
		jq -er .id "$W/out.json"
}

# own_disk mounts a new disk at $W/srv, where a backup hears no other test's renames.
own_disk() {
	cd "$W" && mkdir srv && truncate -s 600M img && mkfs.ext4 -q img && mount -o loop img srv || setup "no disk"
	UNDO="umount $W/srv; $UNDO"
	mkdir srv/a srv/z
}
