#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

mkdir etc opt && echo a >etc/hosts && echo b >opt/tool
echo 'paths = ["etc"]' >backup.toml
echo "$W/opt" >list
more=("$W/opt")
control && more=(--files-from list)
meshvault backup --host web --config backup.toml "${more[@]}" 2>backup.log || right "the backup refuses"
has latest "$W/opt/tool" || setup "opt is not saved"
has latest "$W/etc/hosts" && right "both are saved"
[ -s backup.log ] && right "the backup warns"
wrong "exit 0 and no warning, and the file's paths are not saved"
