#!/usr/bin/env bash
# A host's last backup is flagged as rewritten, and is older than --within by the time of the restore.
# `restore-hosts` must still say that it was rewritten. In the control the snapshot is young enough.
. "$(dirname "$0")/host.bash"

mkdir srv
for i in $(seq 50); do seq "$i" 30000 >"srv/$i"; done
save srv >/dev/null && save srv >/dev/null || setup "the good backups failed"
for i in $(seq 50); do head -c 170000 /dev/urandom >"srv/$i"; done
save srv 2>&1 | grep -q rewritten || setup "the backup was not flagged"
within=1s
control && within=2d
sleep 2

meshvault restore-hosts web --target out --within $within >said 2>&1
cat said >&2
grep -q rewritten said && right "the summary says that the snapshot was rewritten"
wrong "encrypted files are restored with no word of it: $(tail -2 said | head -1)"
