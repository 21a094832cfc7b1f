# Needs: root setfacl
# A default ACL that takes writing away doesn't stop a restore by the folder's owner.
mkdir -p archive/2026
head -c 3M /dev/urandom | tee archive/large >archive/2026/large
chmod 555 archive
setfacl -d -m u::rx archive
backup archive
unshare --map-user=4001 --map-group=4001 meshvault restore --host "$HOST" "latest:$here/archive" --target out
diff -r archive out
