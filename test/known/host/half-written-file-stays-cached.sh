#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# A program overwrites a small file with one write(), which has to wait for its bytes: they are mapped from a file server
# that stalls. A mount of snapshots serves as that. The kernel moves the file's times first, and copies the bytes afterwards.
mkdir server src && head -c 200000 /dev/zero | tr '\0' n >server/new && head -c 200000 /dev/zero | tr '\0' o >src/table.db && echo a >src/a
id=$(save --dataset server "$W/server") || setup "no backup of the server"
mounted "$W/mnt"
server=$!
undo "kill -CONT $server"
python3 -c '
import mmap, os, signal, sys
new = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
file = os.open("src/table.db", os.O_WRONLY)
os.kill(int(sys.argv[2]), signal.SIGSTOP)
open("writing", "w").close()
assert os.write(file, new) == len(new)' "mnt/ids/$id$W/server/new" $server &
writer=$!
finish() { kill -CONT $server; wait $writer || setup "the write failed"; }
for _ in $(seq 100); do [ -e writing ] && break; sleep .1; done
sleep 1
control && finish
timeout 20 meshvault backup -q --host web "$W/src"
control || finish
cmp -s server/new src/table.db || setup "the file was not written"
sync src/table.db; sleep 4
# The writer has ended, and nothing touches the file any more.
save "$W/src" >/dev/null && id=$(save "$W/src") || setup "no later backup"
meshvault dump "$id" "$W/src/table.db" >copy || setup "no dump"
cmp -s copy src/table.db && right "the later snapshots have the file as it is"
wrong "two backups after the writer ended, the snapshot has $(tr -d n <copy | wc -c) old bytes in a file of $(stat -c %s copy), with exit 0 and no warning"
