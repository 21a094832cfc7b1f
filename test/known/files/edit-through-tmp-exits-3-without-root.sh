#!/bin/bash
# A file is edited into another disk and moved back, during a backup without CAP_SYS_ADMIN. CONTROL: with it.
. "$(dirname "$0")/../lib/case.bash"
. "$(dirname "$0")/midway.bash"

own_disk
mkdir tmp
echo '{}' >srv/a/state.json
as=(setpriv --bounding-set -sys_admin --inh-caps -sys_admin)
control && as=()
midway "$W/srv" "jq .a=1 srv/a/state.json >tmp/t; sleep .05; mv tmp/t srv/a/state.json; touch srv/z/lock; rm srv/z/lock" "${as[@]}" 2>err && right "the backup exits 0"
grep 'state.json: .*may have been moved away' err && wrong "a plain edit makes the snapshot partial"
setup "the backup failed"
