# Needs: root mkfs.ext4
# A restore fails if the disk loses writes that it had accepted, as a thin volume with a full pool does.
mkdir src pool thin
head -c 12M /dev/urandom >src/file
backup src
mount -t tmpfs -o size=6m tmpfs pool
truncate -s 64M pool/img
mkfs.ext4 -q -O ^has_journal pool/img
mount -o loop pool/img thin
exits 1 "has reached the disk" restore "latest:$here/src" --target thin/out
absent thin/out/file
exits 1 "" restore "latest:$here/src" --target thin/out --verify
