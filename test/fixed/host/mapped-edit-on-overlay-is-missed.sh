#!/usr/bin/env bash
# A file is edited through a mapping, in an overlayfs whose upper layer is a tmpfs. CONTROL: the upper layer is ext4.
. "$(dirname "$0")/host.bash"

if control; then disk "$W/layers"; else memory "$W/layers"; fi
mkdir src layers/{lower,upper,work} && mount -t overlay overlay -o lowerdir=layers/lower,upperdir=layers/upper,workdir=layers/work src || setup "no overlay"
undo "umount -l '$W/src'"
head -c 8192 /dev/zero >src/db && mkfifo go ended
python3 -c '
import mmap
with open("src/db", "r+b") as f, mmap.mmap(f.fileno(), 0) as m:
    for text in b"monday ", b"tuesday":
        m[:7] = text
        m.flush()
        open("ended", "w").close()
        open("go").read()' &
writer=$!
cat ended; sleep .2
save "$W/src" >/dev/null || setup "no backup"
: >go; cat ended; : >go; wait $writer; sleep .2
id=$(save "$W/src") || setup "no backup"
meshvault dump "$id" "$W/src/db" | cmp -s - src/db && right "the snapshot has the edit"
wrong "the writer has ended and the file says $(head -c 7 src/db), but the new snapshot says $(meshvault dump "$id" "$W/src/db" | head -c 6)"
