# Needs: root mkfs.ext4 jq
# mkfs stamps lost+found in whole seconds, which must not make a quiet disk pass for a busy one.
mkdir disk
truncate -s 32M disk.img
mkfs.ext4 -q disk.img
mount -o loop disk.img disk
echo text >disk/orders
backup disk
same "$(meshvault snapshots --host "$HOST" --json | jq '.[].busy')" false
