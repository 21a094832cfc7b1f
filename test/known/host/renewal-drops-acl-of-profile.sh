#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# An ACL lets the database's user read the host's profile, and root's next command renews it.
# CONTROL: the user has it through the file's group.
mkdir data && echo text >data/dump && cp "$MESHVAULT" program
meshvault host add db --out db.profile >/dev/null || setup "no profile"
if control; then
	chgrp 65534 db.profile && chmod 640 db.profile
else
	setfacl -m u:65534:r db.profile || setup "no ACLs here"
fi
as_user() { setpriv --reuid 65534 --regid 65534 --clear-groups ./program --profile db.profile backup -q --no-cache data 2>&1; }
as_user || setup "no first backup"
meshvault --profile db.profile credential renew || setup "no renewal"
said=$(as_user) && right "the user still backs up"
wrong "after the renewal the profile is $(stat -c %A db.profile) without its ACL: $said"
