#!/usr/bin/env bash
# One job names data/ann, and a later one data/*/pub, which is over 4 KiB. Control: that list is short.
. "$(dirname "$0")/host.bash"

mkdir -p data/ann/{pub,private}
echo text | tee data/ann/pub/page >data/ann/private/ledger
control || mkdir -p data/colleague-number-{100..250}/pub
save data/ann >/dev/null || setup "the first backup failed"
save data/*/pub >/dev/null || setup "the second backup failed"

listed=$(meshvault snapshots -H web --path "$W/data/ann" --json | jq length)
meshvault restore latest -H web --path "$W/data/ann" --target out || setup "the restore failed"
[ -f "out$W/data/ann/private/ledger" ] && [ "$listed" = 1 ] && right "--path chooses the job that names data/ann"
wrong "--path data/ann lists $listed snapshots, of which 1 names it, and the restore has only: $(ls "out$W/data/ann")"
