#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

truncate -s 32M card.img && mkfs.exfat card.img >/dev/null && loop card.img && mkdir card && mount.exfat-fuse "$LOOP" card >/dev/null 2>&1 || setup "no exFAT"
undo "umount '$W/card'"
mkdir card/Photos && echo a >card/a && echo small >card/Photos/1.jpg && echo large >card/Photos/1.raw
id=$(save --exclude '*.raw' "$W/card") || setup "no backup"
# To this file system it is still the same path.
control || { mv card/Photos card/x && mv card/x card/photos; }
meshvault restore -q "$id:$W/card" --target card --delete
code=$?
[ -e card/Photos/1.raw ] && right "what the backup had excluded is still there"
wrong "restore --delete exits $code, and has deleted Photos/1.raw, which the backup had excluded"
