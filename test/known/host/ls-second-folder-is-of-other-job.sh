#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# home is a disk with a job of its own. A later job saves the rest, and stops at its mount point.
mkdir -p host/etc && echo a >host/etc/hosts
disk "$W/host/home"
echo b >host/home/thesis
save --dataset home "$W/host/home" >/dev/null && save --dataset system "$W/host" --one-file-system >/dev/null || setup "no backup"

folders=("$W/host/etc" "$W/host/home")
control && folders=("$W/host/home")
meshvault ls latest "${folders[@]}" --host web >listing 2>ls.log || right "ls refuses"
cat ls.log listing
grep -q thesis listing && right "home is listed"
grep -q warning ls.log && right "ls warns"
wrong "exit 0 and no warning, and home is shown as empty"
