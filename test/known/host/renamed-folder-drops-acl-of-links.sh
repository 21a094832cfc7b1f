#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# A file has two names, and an ACL that keeps its group out. Its folder is renamed while the backup
# is inside. CONTROL: it is not renamed.
mkdir -p data/current
head -c 200M /dev/urandom | split -b 20K -a 4 - data/current/a
head -c 8K /dev/urandom >data/current/y-pay && ln data/current/y-pay data/current/z-pay
setfacl -m u::rw,u:65534:rw,g::-,o::- data/current/y-pay || setup "no ACLs here"
sleep .2
meshvault backup --json --verbose --host web --limit-upload 20M "$W/data" >result 2>said &
backup=$!
for _ in $(seq 600); do grep -q '/current/a' said && break; sleep .05; done
control || mv data/current data/done
wait $backup || right "the backup exits $?"
meshvault restore -q "$(jq -r .id result):$W/data" --target out || setup "no restore"
getfacl -n out/*/z-pay | grep -q 'user:65534:rw' && right "both names have the ACL"
wrong "backup and restore exit 0, and z-pay is $(stat -c '%A with %h link' out/*/z-pay) and no ACL, so its group can read it"
