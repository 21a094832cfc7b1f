#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

mkdir -p srv disk/data && echo orders >disk/data/shop.db && echo text >srv/conf && ln -s "$W/disk/data" srv/data
save --dataset data "$W/srv/data/" >/dev/null || setup "no backup"
control || save --dataset system "$W/srv" >/dev/null || setup "no second backup"
rm disk/data/shop.db
meshvault restore "latest:$W/srv/data" --host web --target srv/data --verify >said 2>&1 || right "the restore fails: $(tail -1 said)"
[ -f srv/data/shop.db ] && right "the file is back"
wrong "exit 0, and the folder has only $(find disk/data -mindepth 1 -printf '%f -> %l'): $(tail -1 said)"
