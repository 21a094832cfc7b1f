#!/bin/bash
# In a backup without root, a saved folder is moved into a new one and deleted there. One that the walk has yet to reach takes its name.
# CONTROL: it is deleted where it is.
. "$(dirname "$0")/../lib/case.bash"
. "$(dirname "$0")/midway.bash"

cd "$W" && mkdir -p srv/a/app srv/z/next user cache && echo old >srv/a/app/file && echo new >srv/z/next/file || setup "no files"
cp "$MESHVAULT" program && meshvault host add web --out cache/profile && chown -R nobody cache || setup "no profile"
printf '#!/bin/sh\nMESHVAULT_PROFILE=cache/profile exec setpriv --reuid nobody --regid nogroup --clear-groups ./program "$@"\n' >user/meshvault
chmod +x user/meshvault
remove="mkdir srv/a/trash; mv srv/a/app srv/a/trash; rm -r srv/a/trash"
control && remove="rm -r srv/a/app"
PATH=$W/user:$PATH midway "$W/srv" "$remove; mv srv/z/next srv/a/app"
saved=$(meshvault dump latest "$W/srv/a/app/file" --host web)
[ "$saved" = new ] && right "the snapshot has the folder that exists"
[ "$saved" = old ] || setup "no restore"
wrong "the snapshot has the deleted folder, and lacks the one that moved once"
