#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# home is bound to a folder of the disk at pool. A job saves it from a frozen copy of that disk, for
# which a second mount stands here. CONTROL: the copy's folder is mounted by itself.
memory "$W/pool"
mkdir pool/home home nightly
echo text >pool/home/thesis
mount --bind pool/home home || setup "no bind mount"
undo "umount -l '$W/home'"
if control; then
	mount --bind pool/home nightly && copy=$W/nightly
else
	mount --bind pool nightly && copy=$W/nightly/home
fi || setup "no copy"
undo "umount -l '$W/nightly'"
save --dataset live "$W/home" >/dev/null || setup "no backup"
echo newer >home/thesis
frozen=$(save --dataset frozen "$copy" --map-path "$copy=$W/home") || setup "no backup"

seen=
meshvault restore "latest:$W/home" --host web --target one
[ "$(cat one/thesis)" = newer ] || seen="latest does not give the newest snapshot, which has all of home; "
touch home/unwanted
meshvault restore "$frozen:$W/home" --target "$W/home" --delete
[ -e home/unwanted ] && seen="$seen--delete deletes nothing in the folder that was saved"
[ -z "$seen" ] && right "the copy counts as the disk"
wrong "$seen"
