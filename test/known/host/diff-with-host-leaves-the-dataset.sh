#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

mkdir home etc && echo a >home/a && echo b >home/b && echo c >etc/c && echo d >etc/d
id=$(save --dataset home "$W/home") && echo more >>home/a && new=$(save --dataset home "$W/home") && save --dataset etc "$W/etc" >/dev/null || setup "no backups"
option=(--host web)
control && option=()
meshvault diff --json "$id" latest "${option[@]}" | tail -1 >out.json
[ "$(jq -r .target_snapshot out.json)" = "$new" ] && right "latest is of the dataset of the ID"
wrong "with --host, latest is of another dataset: $(jq .removed.files out.json) files are shown as removed, and $(jq .changed_files out.json) as changed"
