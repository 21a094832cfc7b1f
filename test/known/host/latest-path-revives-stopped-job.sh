#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# A job for srv last ran two years ago. Since then another has saved the whole host, and the price list has gone.
mkdir -p host/srv/shop
echo a >host/srv/index; echo "old prices" >host/srv/shop/prices
old=$W/host/srv
control && old=$W/host
save --dataset old "$old" --time "$(date -d '2 years ago' +%F)" >/dev/null || setup "no backup"
rm host/srv/shop/prices
new=$(save --dataset system "$W/host") || setup "no backup"

meshvault dump latest "$W/host/srv/shop/prices" --host web >prices 2>dump.log || right "dump refuses"
cat dump.log
grep -q "${new:0:8}" dump.log && right "dump names the newer snapshot"
wrong "exit 0 with \"$(cat prices)\" of two years ago, and no word of today's snapshot, which has that folder whole and without the file"
