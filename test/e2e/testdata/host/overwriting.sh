# Needs: root mkfs.exfat mount.exfat-fuse chroot ldd
# A dump replaces the file behind a link only by a whole one, which keeps its owner and mode.
mkdir -p etc/{available,enabled}
echo saved >etc/available/site
ln -s ../available/site etc/enabled/site
backup etc
echo live >etc/available/site
chown 4001:4002 etc/available/site
chmod 640 etc/available/site
exits 1 "" dump latest "$here/etc/enabled/site" --target etc/enabled/site
same "$(cat etc/available/site)" live
dump latest "$here/etc/available/site" --target etc/enabled/site
same "$(cat etc/available/site) $(stat -c '%a %u:%g' etc/available/site) $(readlink etc/enabled/site)" "saved 640 4001:4002 ../available/site"

# --delete does not empty a machine whose root is mistaken for the folder's own place.
mkdir -p machine/home
echo thesis >machine/home/thesis
cp "$(command -v meshvault)" machine/meshvault
cp "$MESHVAULT_PROFILE" machine/profile
{ ldd machine/meshvault || true; } | grep -o '/[^ ]*' | xargs -r cp --parents -t machine
exits 1 "as the target" chroot machine /meshvault restore "latest:$here/etc" --host "$HOST" --profile /profile --target / --delete
test -e machine/home/thesis

# Nor does it take a folder for extraneous because the target spells its name differently.
truncate -s 32M card.img
mkfs.exfat card.img
loop=$(losetup --find --show card.img)
trap 'umount card; losetup -d "$loop"' EXIT
mkdir card
mount.exfat-fuse "$loop" card
mkdir card/Photos
touch card/Photos/1.{jpg,raw}
backup card --exclude '*.raw'
mv card/Photos card/x
mv card/x card/photos
restore "latest:$here/card" --target card --delete
test -e card/Photos/1.raw
