#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# srv/disk is a mount point that its group may not enter. One folder on it is backed up beside srv.
mkdir srv && echo a >srv/a && disk "$W/srv/disk" && mkdir srv/disk/projects && echo p >srv/disk/projects/p && echo salaries >srv/disk/list
chown 0:4000 srv/disk && chmod 700 srv/disk && setfacl -m u:4001:rwx srv/disk || setup "no ACLs here"
option=(-x)
control && option=()
id=$(save "${option[@]}" "$W/srv" "$W/srv/disk/projects") || setup "no backup"
staff_reads() { setpriv --reuid 4002 --regid 4000 --clear-groups cat srv/disk/list >/dev/null 2>&1; }
staff_reads && setup "the group can read it already"
meshvault restore -q "$id:$W/srv" --target srv
code=$?
staff_reads && wrong "backup exits 0 and restore $code, the mount point's ACL is gone, and its group can now read and write the disk"
getfacl -n srv/disk | grep -q user:4001 || wrong "restore exits $code and removed the mount point's ACL"
right "the mount point keeps its ACL"
