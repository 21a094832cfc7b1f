#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# home is a link to a plain folder of the same disk. One job saves a mounted, frozen copy of it, and a later
# one the live folder. CONTROL: home is that plain folder.
folder=$W/home
mkdir real etc
if control; then mv real home; else ln -s real home; fi
echo old | tee etc/hosts home/{orders,deleted} >home/same
memory "$W/nightly"
cp -a home/. nightly
save "$W/nightly" "$W/etc" --map-path "$W/nightly=$folder" >/dev/null || setup "no backup"
echo new >home/orders
rm home/deleted
save "$folder/" >/dev/null || setup "no backup"

seen=
meshvault restore-hosts web --target out || seen="restore-hosts exits $?; "
[ -e "out/web/default$folder/orders" ] || setup "nothing is restored"
[ -e "out/web/default$folder/deleted" ] && seen="${seen}a deleted file is back"
[ -z "$seen" ] && right "the newer job counts"
wrong "$seen"
