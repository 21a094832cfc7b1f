# A prefix is ambiguous even if the site does not list one of the snapshots that it matches.
mkdir src
echo text >src/file
digit=
while [ -z "$digit" ]; do
	backup src
	ids=$(snapshots | grep -oE '"id":"[0-9a-f]+' | cut -d'"' -f4)
	digit=$(cut -c1 <<<"$ids" | sort | uniq -d)
done
meshvault forget "$(grep -m1 "^$digit" <<<"$ids")"
exits 1 "give more digits" restore "$digit" --target out
