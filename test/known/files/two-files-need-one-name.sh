#!/bin/bash
# A saved file leaves the sources, and one that the walk has yet to reach takes its name. CONTROL: the first stays in the sources.
. "$(dirname "$0")/../lib/case.bash"
. "$(dirname "$0")/midway.bash"

cd "$W" && mkdir -p srv/a srv/z archive && echo first >srv/a/current && echo second >srv/z/next || setup "no files"
to=archive
control && to=srv/a
id=$(midway "$W/srv" "mv srv/a/current $to/last; mv srv/z/next srv/a/current") || setup "the backup failed"
meshvault restore -q "$id:$W/srv" --target back --exclude 'm-video-*' || setup "no restore"
grep -rqx first back && grep -rqx second back && right "the snapshot has both files"
wrong "the backup exits 0 with one of two files that moved once"
