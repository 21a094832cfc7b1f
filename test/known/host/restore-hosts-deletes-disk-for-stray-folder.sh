#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# home is a disk of its own, with a job of its own. Under its mount point the installer left an empty folder.
mkdir -p host/etc frozen
echo a >host/etc/hosts
if control; then mkdir -p host/home/installer; else mkdir -p host/home/ann; fi
disk "$W/host/home"
mkdir host/home/{ann,bob} && echo "a year of work" | tee host/home/ann/thesis >host/home/bob/ledger
save "$W/host/home" >/dev/null || setup "no backup"
# Like an LVM snapshot of the root disk, a bind mount shows what lies under the mount points.
mount --bind host frozen || setup "no bind mount"
undo "umount -l '$W/frozen'"
save "$W/frozen" --map-path "$W/frozen=$W/host" >/dev/null || setup "no backup"

meshvault restore-hosts web --target all --delete || right "restore-hosts is in doubt"
files=$(find "all/web/default$W/host/home" -type f | wc -l)
[ "$files" = 2 ] && right "the disk's files are back"
wrong "exit 0, and $files of the disk's 2 files are in the target"
