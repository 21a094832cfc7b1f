#!/usr/bin/env bash
# restore-hosts is run again after a newer backup of srv. Control: srv/dumps still has the file that its own job saved.
. "$(dirname "$0")/host.bash"

mkdir -p srv/dumps
echo monday | tee srv/index >srv/dumps/monday.sql
save srv/dumps >/dev/null || setup "the backup of the dumps failed"
control || rm srv/dumps/monday.sql
echo half >srv/dumps/tuesday.sql
save srv >/dev/null || setup "the first backup of srv failed"
meshvault restore-hosts web --target out >said 2>&1 || setup "the first restore failed"

echo whole >srv/dumps/tuesday.sql
save srv >/dev/null || setup "the second backup of srv failed"
meshvault restore-hosts web --target out --verify >said 2>&1 || right "restore-hosts does not say that all is well"
cmp -s srv/dumps/tuesday.sql "out/web/default$W/srv/dumps/tuesday.sql" && right "the target has the newest file"
wrong "tuesday.sql keeps its older content, with --verify, exit 0 and \"$(tail -1 said)\""
