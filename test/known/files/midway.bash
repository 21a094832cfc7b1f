# midway FOLDER COMMAND [WRAPPER...] backs up a folder, and runs the command once the walk has passed the names before "m", and
# before it reaches those after it. It prints the snapshot's ID if the backup exits 0.
midway() {
	# After a first backup the small files need no upload, for which they would wait with their folder open.
	sleep 3 && save "$1" >/dev/null || return
	for i in $(seq 10 69); do head -c 4M /dev/urandom >"$1/m-video-$i"; done
	sleep .1
	"${@:3}" meshvault backup -q --json --host web --limit-upload 40M "$1" >"$W/out.json" &
	local backup=$!
	while kill -0 $backup && [ -z "$(find "/proc/$backup/fd" -lname '*m-video*' 2>/dev/null)" ]; do sleep .005; done
	sleep .3
	kill -STOP $backup && sh -ec "$2" && sleep .1 && kill -CONT $backup && wait $backup && jq -er .id "$W/out.json"
}

# own_disk mounts a new disk at $W/srv, where a backup hears no other test's renames.
own_disk() {
	cd "$W" && mkdir srv && truncate -s 600M img && mkfs.ext4 -q img && mount -o loop img srv || setup "no disk"
	UNDO="umount $W/srv; $UNDO"
	mkdir srv/a srv/z
}
