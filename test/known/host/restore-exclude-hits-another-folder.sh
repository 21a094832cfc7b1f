#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# The host has /data and /mnt/data. It is restored onto a new disk, which is mounted at /mnt as in any rescue system.
mkdir -p root/data root/mnt/data root/etc && echo orders >root/data/orders && echo scratch >root/mnt/data/scratch && echo a >root/etc/a
id=$(save "$W/root" --map-path "$W/root=/") || setup "no backup"
target=/mnt
control && target=/media
mkdir new
unshare -m sh -c 'mount --bind new "$1" && meshvault restore "$0" --target "$1" --exclude /mnt/data --verify' "$id" $target || right "the restore exits $?"
[ -e new/etc/a ] && [ ! -e new/mnt/data ] || setup "the restore did not leave out just that"
[ -e new/data/orders ] && right "only /mnt/data is left out"
wrong "--exclude /mnt/data also left out /data, with exit 0 and \"verified\""
