#!/usr/bin/env bash
# A dump is saved under a path in a private folder, and `dump | tar -x` puts it back. The folder must keep its owner and mode,
# as it does in a restore. The control uses `restore`.
. "$(dirname "$0")/host.bash"

mkdir -p root/var/lib/postgresql && chown 105:105 root/var/lib/postgresql && chmod 700 root/var/lib/postgresql
id=$(save --stdin-from-command --stdin-filename /var/lib/postgresql/shop.sql -- echo rows) || setup "the backup failed"
if control; then
	meshvault restore -q "$id" --target root || setup "the restore failed"
else
	meshvault dump "$id" 2>err | tar -x -C root || setup "the archive was not unpacked"
fi
[ -f root/var/lib/postgresql/shop.sql ] || setup "the dump is not back"
now=$(stat -c '%u %a' root/var/lib/postgresql)
[ "$now" = "105 700" ] && right "the folder keeps its owner and mode"
[ -s err ] && right "dump warns: $(cat err)"
wrong "the folder had owner and mode 105 700, and now has $now"
