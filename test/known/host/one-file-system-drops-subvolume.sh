#!/usr/bin/env bash
here=$(cd "$(dirname "$0")" && pwd)
. "$here/host.bash"

# A home folder is a btrfs subvolume, as useradd can make it. Nothing is mounted there. CONTROL: it is a plain folder.
zstd -qd "$here/btrfs.img.zst" -o image && mkdir home && mount -o loop image home || setup "no btrfs"
undo "umount -l '$W/home'"
control || python3 -c 'import fcntl, os, struct
SUBVOL_CREATE = 0x5000940E
fcntl.ioctl(os.open("home", os.O_RDONLY), SUBVOL_CREATE, bytearray(struct.pack("q4088s", 0, b"ann")))' || setup "no subvolume"
mkdir -p home/{ann,bob} && echo text | tee home/ann/thesis >home/bob/notes
id=$(set -o pipefail; save --one-file-system "$W/home" 2>said) || setup "no backup"
has "$id" "$W/home/ann/thesis" && right "the snapshot has ann's files"
grep -q home/ann said && right "the backup names what it leaves out"
wrong "the backup exits 0 without a word, and ann's folder is empty in the snapshot"
