#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# A nightly job saves srv. A monthly one saves archive, and last ran 20 days ago. CONTROL: no policy thins them.
mkdir srv archive
echo text | tee srv/orders >archive/2019
for days in $(seq 55 -1 1); do
	save "$W/srv" --time "$(date -ud "$days days ago" +%FT02:00:00Z)" >/dev/null || setup "no backup"
	[ $((days % 30)) != 20 ] || save "$W/archive" --time "$(date -ud "$days days ago" +%FT04:00:00Z)" >/dev/null || setup "no backup"
done
save "$W/srv" >/dev/null || setup "no backup"
if ! control; then
	{ meshvault policy set fleet --host '*' --keep-daily 14 >/dev/null && meshvault policy apply | tail -1; } || setup "no policy"
fi
[ "$(meshvault snapshots | grep -c archive)" = 2 ] || setup "the monthly job's snapshots are not listed"

meshvault restore-hosts web --target all 2>restore.log
code=$?
cat restore.log
[ -e "all/web/default$W/archive/2019" ] && right "the monthly job is restored"
grep -q archive restore.log && right "a warning names the monthly job"
wrong "exit $code, nothing of the monthly job, and no word of it"
