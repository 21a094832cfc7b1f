#!/bin/bash
# A job's sources are `db/*`, which the shell expands, and one of them is deleted. CONTROL: the job names the folder.
. "$(dirname "$0")/../lib/case.bash"

cd "$W" && mkdir db && echo rows >db/shop && echo log >db/shop-wal || setup "no files"
night() { if control; then save "$W/db"; else save "$W"/db/*; fi >/dev/null || setup "no backup"; }
night
rm db/shop-wal
night
meshvault restore-hosts --target back web || setup "no restore"
[ -n "$(find back -name shop)" ] || setup "the database was not restored"
[ -z "$(find back -name shop-wal)" ] && right "the deleted log stays deleted"
wrong "restore-hosts exits 0, and puts the deleted log beside the new database"
