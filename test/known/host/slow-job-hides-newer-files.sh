#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# A nightly job saves srv over a slow line. While it runs, an hourly job saves srv/db.
mkdir -p srv/db srv/video
echo "order 1" >srv/db/orders
head -c 3M /dev/urandom >srv/video/film
meshvault backup -v --host web --limit-upload 300 "$W/srv" >nightly.log 2>&1 &
nightly=$!
for _ in $(seq 100); do grep -q srv/db/orders nightly.log && break; sleep .1; done
grep -q srv/db/orders nightly.log || setup "the nightly job did not read the orders"
control && wait $nightly
echo "order 2" >>srv/db/orders
echo "invoice 2" >srv/db/invoice
save "$W/srv/db" >/dev/null || setup "no hourly backup"
control || { kill -0 $nightly && wait $nightly; } || setup "the nightly job ended too soon, or failed"

meshvault restore-hosts web --target all --delete || right "restore-hosts is in doubt"
meshvault restore "latest:$W/srv/db" --host web --target one 2>restore.log || right "latest is in doubt"
cat restore.log
seen=
diff -r srv/db "all/web/default$W/srv/db" || seen="restore-hosts"
grep -q warning restore.log || diff -r srv/db one || seen="$seen latest:/srv/db"
[ -z "$seen" ] && right "both give what the hourly job saved"
wrong "exit 0, no warning, and the files from before the last hourly backup: $seen"
