#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# A private home folder is stored as /. CONTROL: it is stored as /ann.
mkdir -m 700 ann && mkdir -m 755 ann/letters && echo secret >ann/letters/bank && chmod 644 ann/letters/bank
as=$(control && echo /ann || echo /)
source=$as/letters
id=$(save --map-path "$W/ann=$as" "$W/ann") || setup "no backup"
mounted "$W/mnt" --allow-other
reads() { setpriv --reuid 65534 --regid 65534 --clear-groups cat "$1" >/dev/null 2>&1; }
! reads "$W/ann/letters/bank" && [ -f "mnt/ids/$id$source/bank" ] || setup "the file is not private, or not saved"
reads "mnt/ids/$id$source/bank" || right "another user can't read it in the mount"
wrong "another user reads in the mount what they can't on the host"
