#!/usr/bin/env bash
# find -i looks for a whole path in the latest snapshot. Control: no other dataset has run since.
. "$(dirname "$0")/host.bash"

mkdir shop other
echo text | tee shop/Orders.db >other/note
control && { save --dataset other other >/dev/null || setup "a backup failed"; }
save --dataset shop shop >/dev/null || setup "a backup failed"
control || save --dataset other other >/dev/null || setup "a backup failed"

meshvault find -H web -s latest "$W/shop/Orders.db" 2>&1 | grep -q 'Orders.db$' || setup "the exact name is not found"
meshvault find -H web -s latest -i "$W/shop/orders.db" >said 2>&1 || right "find does not say that all is well"
grep -q 'Orders.db$' said && right "find -i finds the file"
wrong "find -i says \"$(tail -1 said)\", and exits 0"
