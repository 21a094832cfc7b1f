#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# A file without flags is restored below a folder that has "no dump". CONTROL: the folder has no flag.
mkdir data scratch && echo text >data/ledger
control || chattr +d scratch || setup "no flags here"
id=$(save "$W/data") || setup "no backup"
said=$(meshvault restore "$id:$W/data" --target scratch/data 2>&1) || setup "no restore"
flags=$(lsattr scratch/data/ledger) || setup "no flags here"
[[ ${flags%% *} == *d* ]] || right "the file has the flags that it had"
wrong "with $(grep -c warning <<<"$said") warnings, the file comes back with a flag that it never had: ${flags%% *}"
