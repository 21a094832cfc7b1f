#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

mkdir -p root/{home,etc} && echo text >root/etc/conf && echo old >root/home/ledger
save --dataset before-upgrade "$W/root" >/dev/null || setup "no backup"
echo new >root/home/ledger
dataset=default
control && dataset=home
save --dataset $dataset "$W/root/home" >/dev/null || setup "no backup of home"
save "$W/root" --exclude "$W/root/home" >/dev/null || setup "no backup of the rest"
meshvault restore "latest:$W/root/home" --host web --target out 2>err || right "the restore fails: $(tail -1 err)"
[ "$(cat out/ledger)" = new ] && right "the newest copy is back"
wrong "latest:/home exits 0 with the $(cat out/ledger) file, although a newer snapshot has all of /home: $(tr '\n' ' ' <err)"
