#!/usr/bin/env bash
# A file that was immutable has a second name in a folder that only the older job saves. Control: that is a copy.
. "$(dirname "$0")/host.bash"

disk "$W/top"
mkdir top/{etc,srv}
echo old >top/etc/resolv.conf
if control; then cp top/{etc,srv}/resolv.conf; else ln top/{etc,srv}/resolv.conf; fi
chattr +i top/{etc,srv}/resolv.conf || setup "no chattr"
save top/etc top/srv >/dev/null || setup "the first backup failed"
chattr -i top/etc/resolv.conf
echo new >top/etc/resolv.conf
save top/etc >/dev/null || setup "the second backup failed"

meshvault restore-hosts web --target top/out >said 2>&1
code=$?
has=$(cat "top/out/web/default$W/top/etc/resolv.conf")
[ "$has" = new ] && right "the target has the newer file"
wrong "the target has the $has file, with exit $code: $(grep -o -m1 'rename.*' said)"
