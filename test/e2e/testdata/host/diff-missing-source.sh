# Nothing is known to be added or removed below a source that one backup could not find.
mkdir -p other plain/sub outer/way/inner
touch other/f plain/sub/f outer/f outer/way/f outer/way/inner/f
backup other plain outer outer/way/inner
first=$(snapshots | grep -oE '"id":"[0-9a-f]+' | cut -d'"' -f4)
rm -r plain outer other/f
exits 3 "" backup other plain outer outer/way/inner
second=$(snapshots | grep -oE '"id":"[0-9a-f]+' | cut -d'"' -f4 | grep -v "$first")
same "$(meshvault diff "$first" "$second" | grep '^[-+]')" "-    $here/other/f"
same "$(meshvault diff "$second" "$first" | grep '^[-+]')" "+    $here/other/f"
meshvault diff "$first" "$second" | grep -xF "?    $here/outer/way/f"
