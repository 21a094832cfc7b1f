#!/usr/bin/env bash
# Two jobs of a dataset name etc, and the later one excludes its keys. Control: the later one excludes nothing.
. "$(dirname "$0")/host.bash"

mkdir etc srv home
echo text | tee etc/conf etc/site.key srv/index >home/notes
save etc srv >/dev/null || setup "the first backup failed"
exclude='*.key'
control && exclude='*.none'
save etc home --exclude "$exclude" >/dev/null || setup "the second backup failed"

meshvault restore-hosts web --target out --verify >said 2>&1 || right "restore-hosts does not say that all is well"
[ -f "out/web/default$W/etc/site.key" ] && right "the key is restored"
wrong "etc/site.key is not restored, with exit 0 and \"$(tail -1 said)\""
