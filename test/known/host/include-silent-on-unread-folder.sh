#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

mkdir -p docs/{open,closed} && echo text | tee docs/open/a.pdf docs/closed/b.pdf >/dev/null && chmod 700 docs/closed
as_nobody backup -q --host web "$W/docs"
[ $? = 3 ] || setup "the backup is not partial"
only=(--include '*.pdf')
control && only=()
meshvault restore latest --host web --target out --verify "${only[@]}" >said 2>&1 || right "the restore fails: $(tail -1 said)"
grep -q docs/closed said && right "the restore names the folder that the backup could not read"
wrong "exit 0, without b.pdf or a word about its folder: $(tail -1 said)"
