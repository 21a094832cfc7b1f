#!/usr/bin/env bash
# One job saves an append-only folder, and a later one a new file in it. Control: the folder has no flag.
. "$(dirname "$0")/host.bash"

mkdir logs
echo monday >logs/monday
undo "chattr -R -a '$W/logs' '$W/out'"
control || chattr +a logs || setup "the file system has no flags"
save logs >/dev/null || setup "the first backup failed"
echo tuesday >logs/tuesday
save logs/tuesday >/dev/null || setup "the second backup failed"

for _ in 1 2; do meshvault restore-hosts web --target out >said 2>&1; status=$?; done
cat said
[ "$status" = 0 ] && [ -f "out/web/default$W/logs/tuesday" ] && right "both jobs are restored"
wrong "restore-hosts exits $status, also when it is run again, and logs has: $(find "out/web/default$W/logs" -type f -printf '%f ')"
