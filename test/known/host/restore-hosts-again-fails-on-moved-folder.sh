#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

mkdir -p srv/app/logs && echo text | tee srv/conf srv/app/logs/today >/dev/null
save "$W/srv" >/dev/null || setup "no backup"
mv srv/app/logs srv/app/logs-2027
control || ln -s logs-2027 srv/app/logs
save "$W/srv/app" >/dev/null || setup "no second backup"
meshvault restore-hosts web --target out --delete >&2 || setup "the first run failed"
meshvault restore-hosts web --target out --delete >said 2>&1 && right "the second run succeeds too"
wrong "the same command fails on the complete target: $(head -1 said | sed "s|$W||")"
