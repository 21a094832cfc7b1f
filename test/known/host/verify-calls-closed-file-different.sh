#!/usr/bin/env bash
# A user without root restores a file of mode 000, as /etc/shadow is on Red Hat. `--verify` must not say that it differs.
# In the control its mode is 400.
. "$(dirname "$0")/host.bash"

mkdir etc && echo hashes >etc/shadow && chmod 000 etc/shadow
control && chmod 400 etc/shadow
id=$(save "$W/etc") || setup "the backup failed"

as_nobody restore "$id:$W/etc" --target "$W/nobody/out" --verify >said 2>&1
code=$?
cat said >&2
cmp etc/shadow nobody/out/shadow || setup "the file was not restored"
grep -q 'differs from the snapshot' said || right "no right file is said to differ"
wrong "exit $code and \"it differs from the snapshot\" for a file that is the same"
