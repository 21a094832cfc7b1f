#!/usr/bin/env bash
. "$(dirname "$0")/host.bash"

# A frozen copy has the date in its name, and a pattern names its real path. CONTROL: it spells out the date.
mkdir -p snap-0131/keys && echo text | tee snap-0131/keys/private >snap-0131/notes
id=$(save "$W/snap-0131" --map-path "$W/snap-0131=$W/home" --exclude "$W/snap-$(control && echo 0131 || echo '*')/keys") || right "the pattern is refused"
has "$id" "$W/home/notes" || setup "no backup"
has "$id" "$W/home/keys/private" || right "the keys are left out"
wrong "the snapshot has the keys, whose real path the pattern matches"
