#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# A restore is held up just before it renames a finished file, as on a busy machine. Meanwhile a second one into the same
# target begins that file, and its writes are slow. strace makes both delays. CONTROL: the second starts after the first.
mkdir data target && head -c 3M /dev/urandom >data/table && echo "the old version" >target/table
id=$(save "$W/data") || setup "no backup"
restore() { strace -f -o "$1.trace" -e trace="$2" -e inject="$2:delay_enter=$3" meshvault restore "$id:$W/data" --target target >"$1.log" 2>&1; }

restore first renameat,renameat2 3s &
first=$!
for _ in $(seq 200); do grep -qs '\.part.*"table"' first.trace && break; sleep .1; done
grep -qs '\.part.*"table"' first.trace || setup "the first restore did not get to its rename"
control && wait "$first"
restore second pwrite64 6s:when=1 &
second=$!
wait "$first"; one=$?
wait "$second"; two=$?
cat first.log second.log; ls -lA target
cmp -s data/table target/table && right "the file is whole"
grep -qx "the old version" target/table && right "the file is as it was"
wrong "the restores exit $one and $two, and the file is neither version: of its $(stat -c %s target/table) bytes, $(tr -d '\0' <target/table | wc -c) are not zero"
