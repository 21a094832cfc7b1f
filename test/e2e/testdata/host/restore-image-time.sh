# Needs: root
# An image has the time of its backup, since its device's time never moves.
truncate -s 1M volume
loop=$(losetup --find --show volume)
trap 'losetup -d "$loop"' EXIT
cp -a "$loop" node
touch -d 2001-01-01 node
backup node
restore "latest:$here/node" --target out
test -f out/node
test out/node -nt node
