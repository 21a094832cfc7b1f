#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

mkdir src && head -c 8192 /dev/zero >src/db && echo b >src/b && mkfifo go ended
python3 -c '
import mmap
with open("src/db", "r+b") as f, mmap.mmap(f.fileno(), 0) as m:
    for text in b"monday ", b"tuesday":
        m[:7] = text
        open("ended", "w").close()
        open("go").read()' &
writer=$!
undo 'kill $(jobs -pr)'
cat ended; sleep .2
save "$W/src" >/dev/null || setup "no backup"
: >go; cat ended; : >go; wait $writer; sync src/db
control && touch src/db
sleep .2
id=$(save "$W/src") || setup "no backup"
meshvault dump "$id" "$W/src/db" | cmp -s - src/db && right "the snapshot has the edit"
wrong "the writer has ended and the file says $(head -c 7 src/db), but the new snapshot says $(meshvault dump "$id" "$W/src/db" | head -c 6)"
