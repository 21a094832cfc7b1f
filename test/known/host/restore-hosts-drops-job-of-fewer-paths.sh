#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# A nightly job saves all of srv. An hourly one saves etc, and srv without the scans.
mkdir -p etc opt srv/scans
echo a >etc/hosts; echo b >opt/tool; echo c >srv/index; echo d >srv/scans/waybill
nightly=("$W/srv")
control && nightly+=("$W/opt")
for _ in 1 2; do
	save "${nightly[@]}" >/dev/null && save "$W/etc" "$W/srv" --exclude scans >/dev/null || setup "no backup"
done

meshvault restore-hosts web --target all || right "restore-hosts is in doubt"
meshvault restore "latest:$W/srv" --host web --target one 2>restore.log
refused=$?
cat restore.log
seen=
[ -e "all/web/default$W/srv/scans/waybill" ] || seen="restore-hosts leaves out the scans with exit 0; "
[ -e one/scans/waybill ] || [ $refused != 0 ] || grep -q warning restore.log || seen="${seen}latest:/srv does so without a warning; "
tested=$(meshvault test-restore --host web --json | jq length)
[ "$tested" = 2 ] || seen="${seen}test-restore reads $tested of 2 jobs"
[ -z "$seen" ] && right "both jobs count"
wrong "$seen"
