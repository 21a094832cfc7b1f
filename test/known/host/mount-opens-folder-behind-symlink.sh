#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# The source is named through a symlink into a private home folder. CONTROL: it is named by its real path.
mkdir -m 700 ann && mkdir -m 755 ann/letters && echo secret >ann/letters/bank && chmod 644 ann/letters/bank && ln -s ann/letters letters
source=$W/$(control && echo ann/letters || echo letters)
id=$(save "$source/") || setup "no backup"
mounted "$W/mnt" --allow-other
reads() { setpriv --reuid 65534 --regid 65534 --clear-groups cat "$1" >/dev/null 2>&1; }
! reads "$source/bank" && [ -f "mnt/ids/$id$source/bank" ] || setup "the file is not private, or not saved"
reads "mnt/ids/$id$source/bank" || right "another user can't read it in the mount"
wrong "another user reads in the mount what they can't on the host"
