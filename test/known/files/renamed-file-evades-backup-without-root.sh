#!/bin/bash
# A file is renamed all the time while a backup runs that may not watch the file system. CONTROL: it may.
. "$(dirname "$0")/../lib/case.bash"

mkdir "$W/spool" && echo work >"$W/spool/job-0" || setup "no file"
python3 -c '
import itertools, os, sys
for n in itertools.count():
    os.rename(f"{sys.argv[1]}/job-{n}", f"{sys.argv[1]}/job-{n + 1}")' "$W/spool" &
UNDO="kill $!"
sleep .5
limit=(setpriv --bounding-set -sys_admin)
control && limit=()
for _ in $(seq 50); do
	"${limit[@]}" meshvault backup -q --json --host web "$W/spool" >"$W/out.json" 2>/dev/null
	code=$?
	[ $code = 0 ] || [ $code = 3 ] || setup "the backup exits $code"
	[ $code = 0 ] && [ "$(jq .files "$W/out.json")" = 0 ] && wrong "a backup exits 0 without the file"
done
right "each backup has the file or exits 3"
