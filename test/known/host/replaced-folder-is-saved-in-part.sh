#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# While the backup is inside data/site, a new version is made and swapped in by one rename, and the old one is
# deleted. So each of the 400 paths exists at every moment. CONTROL: the old version is not deleted.
mkdir -p data/site && head -c 400M /dev/urandom | split -b 1M -a 3 - data/site/page
sleep .2
meshvault backup --json --verbose --host web --limit-upload 20M "$W/data" >result 2>said &
backup=$!
for _ in $(seq 600); do grep -q '/site/page' said && break; sleep .05; done
kill -STOP $backup # This only stands for a folder that takes long to read.
mkdir next && for page in data/site/*; do echo new >"next/${page##*/}"; done
python3 -c 'import ctypes; exit(ctypes.CDLL(None).renameat2(-100, b"next", -100, b"data/site", 2))' && swapped=1
control || rm -r next
kill -CONT $backup
wait $backup || right "the backup exits $?"
[ -n "${swapped:-}" ] || setup "no swap"
saved=$(meshvault ls "$(jq -r .id result)" "$W/data/site" | grep -c /page)
[ "$saved" = 400 ] && right "the snapshot has all the files"
wrong "the backup exits 0, and has $saved of the 400 files that were always there"
