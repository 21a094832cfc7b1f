#!/usr/bin/env bash
# A host saves /etc and then a dump. The example in the help of `find`, with `-s latest` and a pattern under /etc,
# must find what `ls latest` finds. In the control the dump comes first.
. "$(dirname "$0")/host.bash"

mkdir etc && echo x >etc/nginx.conf
dump() { save --dataset shop --stdin-from-command -- echo rows >/dev/null || setup "the dump failed"; }
control && dump
save "$W/etc" --dataset etc >/dev/null || setup "the backup failed"
control || dump
meshvault ls latest "$W/etc" -H web | grep -q nginx.conf || setup "ls does not find it"

meshvault find -s latest -H web "$W/etc/**/*.conf" >said 2>&1 || right "find fails: $(tail -1 said)"
grep -q 'nginx\.conf\|warning' said && right "find shows the file, or warns"
wrong "exit 0 and \"$(tail -1 said)\""
