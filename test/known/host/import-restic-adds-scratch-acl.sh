#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

export RESTIC_REPOSITORY=$W/repo RESTIC_PASSWORD=test RESTIC_CACHE_DIR=$W/restic-cache
mkdir etc scratch && echo a >etc/a && echo hashes >etc/shadow && chmod 640 etc/shadow
# User 4001 of the importing machine may use all that is made in its scratch folder.
control || setfacl -d -m u:4001:rwx scratch || setup "no ACLs here"
restic -q init && restic -q backup --host web "$W/etc" || setup "no restic snapshot"
TMPDIR=$W/scratch "$MESHVAULT_CHECKOUT/examples/import-restic" || right "the import exits $?"
meshvault restore -q "latest:$W/etc" --host web --target out || setup "no restore"
setpriv --reuid 4001 --regid 4001 --clear-groups cat out/shadow >/dev/null 2>&1 &&
	wrong "the imported file has an ACL that restic's snapshot lacks, and user 4001 can read it after a restore"
right "the file is as private as it was"
