#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# Hosts save in the same second, as some of a large fleet always do. A program reads the first one's folder
# in snapshots/, file by file, while the others arrive. CONTROL: each has a second of its own.
# --time only makes the seconds equal.
mkdir etc
saved() { echo "$1" >etc/hostname && echo "$1" >etc/secret && meshvault backup -q --host "$1" --time "2026-01-01 02:00:$2" "$W/etc" || setup "no backup"; }
saved web 10.9
mounted "$W/mnt"
folder=$(echo mnt/snapshots/2026*)
first=$(cat "$folder$W/etc/hostname") || setup "nothing to read"
for i in 1 2 3 4 5 6 7 8; do
	saved "db$i" "$(control && echo "0$i" || echo "10.$i")"
done
sleep 12
second=$(cat "$folder$W/etc/secret") || setup "the folder has gone"
[ "$first" = "$second" ] && right "$folder stays the snapshot of $first"
wrong "$folder gave one file of $first, and then one of $second"
