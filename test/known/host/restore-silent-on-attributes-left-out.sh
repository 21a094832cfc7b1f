#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# A file has an ACL that keeps its group out, and more attributes than a snapshot holds. CONTROL: it has fewer.
memory "$W/data"
echo text >data/pay && setfacl -m u:65534:rw,g::-,o::- data/pay || setup "no ACLs here"
python3 -c 'import os, sys
for i in range(int(sys.argv[1])):
    os.setxattr("data/pay", f"trusted.a{i}", b"x" * 60000)' "$(control && echo 10 || echo 20)" || setup "no attributes here"
id=$(save "$W/data") || setup "no backup"
said=$(meshvault restore "$id:$W/data" --target data 2>&1) || setup "no restore"
getfacl -n data/pay | grep -q user:65534 && right "the file keeps its ACL"
wrong "with $(grep -c warning <<<"$said") warnings, the restore strips the file of its attributes and ACL, and leaves it $(stat -c %A data/pay)"
