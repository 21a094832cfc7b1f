#!/usr/bin/env bash
# One job saves srv without shop, and a later one srv/shop. find -i is given srv/Shop. Control: the first job has not run.
. "$(dirname "$0")/host.bash"

mkdir -p srv/shop
echo text | tee srv/index >srv/shop/orders.db
control || save --dataset system srv --exclude shop >/dev/null || setup "the backup of srv failed"
save --dataset shop srv/shop >/dev/null || setup "the backup of the shop failed"

meshvault find -H web -s latest "$W/srv/shop/orders.db" 2>&1 | grep -q 'orders.db$' || setup "the exact name is not found"
meshvault find -H web -s latest -i "$W/srv/Shop/orders.db" >said 2>&1
status=$?
cat said
grep -q 'orders.db$' said && right "find -i finds the file"
wrong "find -i says \"$(tail -1 said)\", and exits $status"
