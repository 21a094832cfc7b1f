#!/bin/bash
# A build folder is deleted unread and built anew, with a chmod and a rename, during a backup without CAP_SYS_ADMIN. CONTROL: with it.
. "$(dirname "$0")/../lib/case.bash"
. "$(dirname "$0")/midway.bash"

own_disk
mkdir srv/a/out
echo old | tee srv/a/out/run >srv/a/out/index
as=(setpriv --bounding-set -sys_admin --inh-caps -sys_admin)
control && as=()
build="mkdir out; echo new | tee out/run >out/tmp; sleep .05; chmod +x out/run; mv out/tmp out/index"
midway "$W/srv" "touch srv/z/lock; rm srv/z/lock; cd srv/a; rm -r out; $build" "${as[@]}" 2>err && right "the backup exits 0"
grep '^not saved.*/out/' err && wrong "a plain rebuild makes the snapshot partial"
setup "the backup failed"
