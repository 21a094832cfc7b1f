#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# srv is saved from a frozen copy in srv/.snap. The pattern srv/*/backups names shop/backups, and not srv/backups.
# CONTROL: the copy lies beside srv.
mkdir -p srv/backups srv/shop/backups
for file in backups/ledger shop/backups/scratch shop/index; do echo data >"srv/$file"; done
cp -a srv frozen
copy=$W/frozen
control || { copy=$W/srv/.snap; mv frozen "$copy"; }
id=$(save "$copy" --map-path "$copy=$W/srv" --exclude "$W/srv/*/backups") || setup "the backup failed"
has "$id" "$W/srv/shop/index" && ! has "$id" "$W/srv/shop/backups/scratch" || setup "the pattern did not work in shop"
has "$id" "$W/srv/backups/ledger" && right "the snapshot has srv/backups"
wrong "srv/*/backups has left out srv/backups, without a word"
