#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

mkdir src && echo text >src/file
on() { meshvault backup -q --json "$W/src" --host "$@" | jq -er .id || setup "no backup"; }
on web-1 >/dev/null
database=$(on web-1 --dataset shop) && second=$(on web-2) || setup "no backup"
sleep 1.2 && past=$(date '+%F %T') && sleep 1.2
{ on web-1 && on web-1 --dataset shop && on web-2; } >/dev/null
control || meshvault forget "$database" "$second" || setup "no forget" # As a policy that keeps only the last would.
meshvault restore-hosts 'web-*' --target out --before "$past" >said 2>&1 || right "it fails: $(tail -1 said)"
grep -q web-2 said && grep -q shop said && right "every host and dataset is named"
wrong "exit 0 and \"$(tail -1 said)\", without a word about web-2 or web-1's dataset shop"
