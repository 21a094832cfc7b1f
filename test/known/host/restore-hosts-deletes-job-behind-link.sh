#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

mkdir -p srv disk/data && echo orders >disk/data/shop.db && echo text >srv/conf && ln -s "$W/disk/data" srv/data
save "$W/srv/data/" >/dev/null || setup "no backup"
control && rm srv/data
save "$W/srv" >/dev/null || setup "no second backup"
meshvault restore-hosts web --target out --delete --verify >said 2>&1 || right "it fails: $(tail -1 said)"
[ -n "$(find out -type f -name shop.db)" ] && right "both jobs are in the target"
wrong "exit 0 and \"$(tail -1 said)\", but the files of the first job are nowhere in the target"
