#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# One job saves etc and srv. A later one saves etc and home, without the keys.
export RESTIC_REPOSITORY=$W/repository RESTIC_PASSWORD=secret RESTIC_CACHE_DIR=$W/restic-cache
mkdir etc srv home
echo text | tee etc/{hosts,site.key} srv/index >home/notes
if control; then
	save "$W/etc" "$W/srv" && save "$W/etc" "$W/home" --exclude '*.key' || setup "no backup"
else
	restic -q init && restic -q backup --host web "$W/etc" "$W/srv" && restic -q backup --host web "$W/etc" "$W/home" --exclude '*.key' &&
		"$MESHVAULT_CHECKOUT/examples/import-restic" || setup "no import"
fi

meshvault restore-hosts web --target all 2>hosts.log || right "restore-hosts is in doubt"
meshvault restore "latest:$W/etc" --host web --target one 2>latest.log
refused=$?
cat hosts.log latest.log
seen=
[ -e "all/web/default$W/etc/site.key" ] || grep -q warning hosts.log || seen="restore-hosts"
[ -e one/site.key ] || [ $refused != 0 ] || grep -q warning latest.log || seen="$seen latest:/etc"
[ -z "$seen" ] && right "the key is restored, or named"
wrong "exit 0, no warning, and no key, although the first job has it: $seen"
