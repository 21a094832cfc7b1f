#!/usr/bin/env bash
# A host has one job, /home/*. A user leaves, and a file of another is deleted. `restore-hosts` into an empty folder
# must give that other home as the newest snapshot has it. In the control nobody leaves.
. "$(dirname "$0")/host.bash"

mkdir -p home/ann/outbox home/bob
echo thesis >home/ann/thesis && echo "pay 1000" >home/ann/outbox/order-1 && echo ledger >home/bob/ledger
printf 'host = "web"\npaths = ["%s/home/*"]\n' "$W" >backup.toml
meshvault backup -q --config backup.toml || setup "the first backup failed"
rm home/ann/outbox/order-1 && echo "pay 2000" >home/ann/outbox/order-2
control || rm -r home/bob
meshvault backup -q --config backup.toml || setup "the second backup failed"

meshvault restore-hosts web --target out --verify >said 2>&1
code=$?
cat said >&2
diff -r home/ann "out/web/default$W/home/ann" >&2 && right "the folder is as the newest snapshot has it"
[ $code != 0 ] && right "exit $code says that something is amiss"
wrong "exit 0, with a folder that never was: the outbox holds $(cd "out/web/default$W/home/ann/outbox" && echo *)"
