#!/usr/bin/env bash
# A folder in srv/dumps becomes a file, and restore-hosts --delete catches up. Control: srv/dumps still has the file that its own job saved.
. "$(dirname "$0")/host.bash"

mkdir -p srv/dumps
echo monday | tee srv/index >srv/dumps/monday.sql
save srv/dumps >/dev/null || setup "the backup of the dumps failed"
control || rm srv/dumps/monday.sql
mkdir srv/dumps/current
echo tuesday >srv/dumps/current/toc
save srv >/dev/null || setup "the first backup of srv failed"
meshvault restore-hosts web --target out >said 2>&1 || setup "the first restore failed"

rm -r srv/dumps/current
echo wednesday >srv/dumps/current
save srv >/dev/null || setup "the second backup of srv failed"
for _ in 1 2; do meshvault restore-hosts web --target out --delete >said 2>&1; status=$?; done
cat said
[ "$status" = 0 ] && [ -f "out/web/default$W/srv/dumps/current" ] && right "the file has replaced the folder"
wrong "restore-hosts --delete exits $status, also when it is run again, and current is a $(stat -c %F "out/web/default$W/srv/dumps/current")"
