# Needs: root mkfs.ext4 setfacl
# A mount point that -x crosses on the way to a source keeps its ACL.
disk ext4 srv/disk
mkdir srv/disk/projects
chmod 700 srv/disk
setfacl -m u:4001:rwx srv/disk
before=$(getfacl -n srv/disk)
backup -x srv srv/disk/projects
restore "latest:$here/srv" --target srv
same "$(getfacl -n srv/disk)" "$before"
