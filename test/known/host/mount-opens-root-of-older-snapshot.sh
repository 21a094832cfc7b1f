#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# The first release stores a private home folder as /, and its mesh is upgraded. CONTROL: it stores it as /ann.
start() {
	"$1" up --dir "$W/old" --sites 1 --nodes 3 >"$2" 2>&1 &
	old=$!
	for _ in $(seq 150); do sleep .2; grep -q ready "$2" && return; done
	setup "the second mesh did not start: $(tail -1 "$2")"
}
stop() { kill "$old"; wait "$old"; }
undo stop
export MESHVAULT_PROFILE=$W/old/admin.profile
mkdir -m 700 ann && mkdir -m 755 ann/letters && echo secret >ann/letters/bank && chmod 644 ann/letters/bank
as=$(control && echo /ann || echo /)
start "$MESHVAULT_PREVIOUS" first.log
id=$("$MESHVAULT_PREVIOUS" backup -q --json --host web --map-path "$W/ann=$as" "$W/ann" | tail -1 | jq -r .id)
[ -n "$id" ] || setup "no backup"
stop
start meshvault upgraded.log
mounted "$W/mnt" --allow-other
reads() { setpriv --reuid 65534 --regid 65534 --clear-groups cat "$1" >/dev/null 2>&1; }
! reads "$W/ann/letters/bank" && [ -f "mnt/ids/$id$as/letters/bank" ] || setup "the file is not private, or not saved"
reads "mnt/ids/$id$as/letters/bank" || right "another user can't read it in the mount"
wrong "another user reads in the mount what they can't on the host"
