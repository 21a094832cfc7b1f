#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# A config file saves its folder without ./build. It is run from a subfolder, with one more path on the command line.
# CONTROL: no path is added.
mkdir -p project/build project/ops/build notes
for file in project/build/object project/ops/build/script notes/todo; do echo data >$file; done
printf 'paths = ["."]\nexclude = ["./build"]\n' >project/backup.toml
added=("$W/notes")
control && added=()
id=$(cd project/ops && save --config ../backup.toml "${added[@]}") || setup "the backup failed"
has "$id" "$W/project/ops/build/script" && ! has "$id" "$W/project/build/object" && right "./build starts beside the config file"
wrong "./build has left out ops/build, without a word"
