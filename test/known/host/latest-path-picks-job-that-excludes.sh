#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

mkdir -p root/srv/{data,www} root/etc && echo text | tee root/srv/data/shop.db root/srv/www/index root/etc/conf >/dev/null
whole=$(save --dataset srv "$W/root/srv") || setup "no backup"
left=$W/root/srv/data
control && left=$W/root/srv
save --dataset system "$W/root" --exclude "$left" >/dev/null || setup "no second backup"
meshvault restore "latest:$W/root/srv" --host web --target out 2>err || right "the restore fails: $(tail -1 err)"
diff -r out root/srv && right "all of the folder is back"
grep -q "${whole:0:8}" err && right "the restore names the snapshot that has all of it"
wrong "latest:/srv exits 0 without /srv/data, which the other job saves: $(tr '\n' ' ' <err)"
