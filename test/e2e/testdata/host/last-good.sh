# Ransomware encrypts a part of two hosts' files, one at once and the other over three nights. A third host is spared.
fill() { for i in $(seq 60); do seq "$((i * 10000))" "$((i * 10000 + 6000))" >"$1/doc-$i"; done; }
encrypt() { # FOLDER FIRST LAST
	for i in $(seq "$2" "$3"); do
		head -c "$(stat -c %s "$1/doc-$i")" /dev/urandom >"$1/doc-$i.locked"
		rm "$1/doc-$i"
	done
}
night() {
	date +%N >>"$1/log"
	meshvault backup --host "$HOST-$1" "$1" --map-path "$1=/srv" --json | grep -oE '"id":"[0-9a-f]+"' | cut -d'"' -f4 >"$1.id"
}
row() { meshvault report --all --json | grep -oE "\"host\":\"$HOST-$1\",\"dataset\":\"default\",\"findings\":[^{]*"; }
for name in fast slow spared; do
	mkdir $name
	fill $name
	for _ in 1 2 3; do night $name; done
	cp -a $name $name.good
	cp $name.id $name.good.id
done
encrypt fast 1 36
night fast
night fast
for first in 1 16 31; do
	encrypt slow $first $((first + 14))
	night slow
done

for name in fast slow; do
	row $name | grep '"findings":\["suspect"' | grep -F "$(cat $name.good.id)"
	meshvault snapshots "$(cat $name.id)" --json | grep '"suspect":true'
done
row spared | grep -v suspect
exits 0 "suddenly replaced" meshvault ls latest --host "$HOST-fast"
exits 3 "" meshvault restore-hosts "$HOST-*" --target out
grep "1 restored, 2 doubtful" .out

exits 0 "" meshvault restore-hosts "$HOST-*" --target out --last-good --delete
grep "3 restored, 0 doubtful" .out
for name in fast slow spared; do diff -r $name.good "out/$HOST-$name/default/srv"; done

good=$(sort ./*.good.id | xargs)
ids() { grep -oE '[0-9a-f]{64}' | sort | xargs; }
same "$(meshvault export --host "$HOST-*" --last-good --to archive --json | ids)" "$good"
same "$(meshvault hold --host "$HOST-*" --last-good --json | ids)" "$good"
exits 1 "held" meshvault forget "$(cat fast.good.id)"
exits 1 "takes --host" meshvault hold --last-good
exits 1 "no ID" meshvault export "$(cat fast.id)" --host "$HOST-*" --last-good --to archive

# It never falls back on the encrypted files.
meshvault hold --remove "$(cat fast.good.id)"
meshvault forget "$(cat fast.good.id)"
exits 1 "" meshvault restore-hosts "$HOST-fast" --target again --last-good
grep "in its trash" .out
absent "again/$HOST-fast/default"
exits 1 "host $HOST-fast, dataset default: the last good" meshvault hold --host "$HOST-*" --last-good
grep "Holding 2 snapshots" .out
exits 1 "host $HOST-fast, dataset default: the last good" meshvault export --host "$HOST-*" --last-good --to rest
grep "exported 2 snapshots" .out

# Nor does it pass over a host that has no snapshot left.
meshvault undelete "$(cat fast.good.id)"
meshvault hold --remove "$(cat spared.good.id)"
meshvault snapshots --host "$HOST-spared" --json | jq -r '.[].id' | xargs meshvault forget
exits 1 "host $HOST-spared, dataset default: all of its snapshots are in the trash" meshvault hold --host "$HOST-*" --last-good
grep "Holding 2 snapshots" .out
