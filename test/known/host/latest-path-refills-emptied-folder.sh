#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

mkdir -p spool/outbox && echo text >spool/conf && echo "pay 100" >spool/outbox/order
save --dataset before-upgrade "$W/spool" >/dev/null || setup "no backup"
rm spool/outbox/order
control || touch spool/outbox/lock.tmp
save "$W/spool" --exclude '*.tmp' >/dev/null || setup "no second backup"
meshvault restore "latest:$W/spool/outbox" --host web --target out 2>err || right "the restore fails: $(tail -1 err)"
[ -e out/order ] || right "the folder is empty, as in the newest snapshot"
grep -q 'warning.*newer' err && right "the restore names the newer snapshot"
wrong "exit 0 with a file that was deleted before the newest backup: $(tr '\n' ' ' <err)"
