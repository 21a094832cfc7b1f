# Needs: root restic jq setfacl chattr lsattr mkfs.ext4
# The files of an import get no flags from the folder through which they pass.
export RESTIC_REPOSITORY=$here/repository RESTIC_PASSWORD=secret
disk ext4 disk
trap 'umount disk' EXIT
mkdir -p shop/orders disk/scratch
echo text >shop/orders/first
chattr +dAS disk/scratch
restic -q init
restic -q backup --host "$HOST" "$here/shop"
TMPDIR=$here/disk/scratch "$examples/import-restic"
restore "latest:$here/shop" --target disk/restored
same "$(lsattr -d disk/restored/orders{,/first} | cut -d' ' -f1 | tr -cd dAS)" ""
