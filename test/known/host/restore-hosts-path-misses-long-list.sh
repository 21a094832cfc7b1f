#!/usr/bin/env bash
# A job's wildcard grows past 4 KiB of paths. `restore-hosts --path` must still give its newest snapshot, as `latest --path` does.
# In the control the list stays short.
. "$(dirname "$0")/host.bash"

mkdir -p home/ann && echo monday >home/ann/ledger
save "$W"/home/* >/dev/null || setup "the first backup failed"
users=200
control && users=2
for i in $(seq $users); do mkdir "home/a-new-colleague-$i"; done
echo tuesday >home/ann/ledger
save "$W"/home/* >/dev/null || setup "the second backup failed"
[ "$(meshvault dump latest "$W/home/ann/ledger" --host web --path "$W/home/ann")" = tuesday ] || setup "latest --path is stale"

meshvault restore-hosts web --path "$W/home/ann" --target out >said 2>&1
code=$?
cat said >&2
got=$(cat "out/web/default$W/home/ann/ledger")
[ "$got" = tuesday ] && right "the newest snapshot is back"
[ $code != 0 ] && right "exit $code says that something is amiss"
wrong "exit 0 and \"$(tail -1 said)\", with the file of $got"
