#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# A pattern in a config file has a variable as part of a name. CONTROL: the same line is in an exclude-file.
mkdir data && echo text | tee data/prod.key >data/notes
export STAGE=prod
echo "$W/data/\$STAGE.key" >excludes.txt
if control; then echo 'exclude-file = "excludes.txt"'; else echo "exclude = ['$(cat excludes.txt)']"; fi >backup.toml
id=$(save --config backup.toml "$W/data") || right "the pattern is refused"
has "$id" "$W/data/notes" || setup "no backup"
has "$id" "$W/data/prod.key" || right "the key is left out"
wrong "the snapshot has prod.key, although \$STAGE.key is excluded"
