#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# Two months of two jobs in one dataset: srv each night, and on Sundays srv/archive, which the first leaves out.
mkdir -p srv/archive
echo a >srv/orders; echo b >srv/archive/2019
for day in $(seq 0 61); do
	date=$(date -ud "2025-07-01 $day days" +%F)
	save "$W/srv" --exclude archive --time "${date}T02:00:00Z" >/dev/null || setup "no backup"
	[ "$(date -ud "$date" +%u)" != 7 ] || save "$W/srv/archive" --time "${date}T04:00:00Z" >/dev/null || setup "no backup"
done
if ! control; then
	meshvault policy set fleet --host '*' --keep-daily 14 --keep-monthly 12 >/dev/null && meshvault policy apply | tail -1 || setup "no policy"
fi
meshvault snapshots --before 2025-08-11 | tail

meshvault restore-hosts web --target all --before 2025-08-11 2>restore.log
code=$?
cat restore.log
[ -e "all/web/default$W/srv/orders" ] && right "the nightly job is restored"
[ $code != 0 ] || grep -q warning restore.log && right "restore-hosts says that something is missing"
meshvault dump 2025-08-11 "$W/srv/orders" --host web >/dev/null || setup "no snapshot from before then has the orders"
wrong "exit 0, no warning, and nothing of the nightly job, although it has snapshots from before that day"
