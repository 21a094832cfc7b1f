#!/usr/bin/env bash
# An earlier job saved a file with chattr +i. It was then unlocked and edited, and a later job saved it.
# `restore-hosts` into an empty folder must give the newer file. In the control the file never had the flag.
. "$(dirname "$0")/host.bash"

undo "chattr -R -i '$W/etc' '$W/out'"
mkdir etc srv && echo page >srv/index.html && echo monday >etc/resolv.conf
control || chattr +i etc/resolv.conf || setup "no chattr"
save "$W/etc" "$W/srv" >/dev/null || setup "the first backup failed"
chattr -i etc/resolv.conf && echo tuesday >etc/resolv.conf
save "$W/etc" >/dev/null || setup "the second backup failed"

meshvault restore-hosts web --target out >&2 || meshvault restore-hosts web --target out --delete >&2
code=$?
got=$(cat "out/web/default$W/etc/resolv.conf") || setup "nothing was restored"
[ "$got" = tuesday ] && right "the newer file is back"
wrong "exit $code, also at a second run, and the target has the file of $got"
