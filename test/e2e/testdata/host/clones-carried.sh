# Needs: root setpriv
# What one machine can't read is carried forward from its own last backup, and never from its clone's.
mkdir one two
echo text | tee {one,two}/other
for name in one two; do echo "$name" >$name/ledger; done
night() { setpriv --bounding-set -dac_override,-dac_read_search meshvault backup --host "$HOST" "$1" --map-path "$1=/srv" --machine-name "$1" --no-cache --json; }
night one
night two
chmod 0 one/ledger
exits 3 "" night one
restore "$(grep -oE '"id":"[0-9a-f]+"' .out | cut -d'"' -f4)" --target out
same "$(cat out/srv/ledger)" one
