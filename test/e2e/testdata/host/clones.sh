# Two machines back up under one name. Each keeps its own history, and no command guesses between them.
mkdir one two srv
seq 3000 | tee one/text >two/text
night() { # MACHINE FILE
	echo "$2" >"$1/$2"
	backup "$1" --map-path "$1=/srv" --machine-name "$1" --no-cache --json >"$1.json"
}
machine() { grep -oE '"machine":"[0-9a-f]{16}"' "$1.json" | cut -d'"' -f4; }
findings() { meshvault report --all --json | grep -oE "\"host\":\"$HOST\",\"dataset\":\"default\",\"findings\":[^]]*"; }
cloned() { findings | grep -q two_machines; }

# A machine that only follows another is a reinstallation.
night one order-1
night two test-1
findings
! cloned || false
dump latest /srv/test-1

for n in 2 3; do
	night one order-$n
	night two test-$n
done
cloned
meshvault policy set "$HOST" --host "$HOST" --keep-daily 14
meshvault policy apply
for command in "restore latest --target out" "dump latest /srv/text" "snapshots latest" "forget latest"; do
	# shellcheck disable=SC2086
	exits 1 "several machines" meshvault $command --host "$HOST"
	grep -F "$(machine one)" .said | grep -F "$(machine two)"
done
same "$(dump latest /srv/order-3 --machine "$(machine one)")" order-3
same "$(dump latest /srv/test-3 --machine "$(machine two)")" test-3
meshvault forget latest --host "$HOST" --machine "$(machine one)" --dry-run --json | grep -F "$(jq -r .id one.json)"
exits 1 "hexadecimal" restore latest --machine one --target out

exits 0 "" meshvault find -s latest --host "$HOST" '*-3'
same "$(grep -c '^/srv/.*-3$' .out)" 2
same "$(meshvault test-restore --host "$HOST" --json | jq length)" 2
exits 1 "" meshvault restore-hosts "$HOST" --target all
grep "several machines" .out
absent "all/$HOST/default"
meshvault restore-hosts "$HOST" --target all --machine "$(machine one)"
same "$(cd "all/$HOST/default/srv" && echo *)" "order-1 order-2 order-3 text"

# It ends once the clone's snapshots are forgotten.
snapshots --machine "$(machine two)" | grep -oE '"id":"[0-9a-f]+"' | cut -d'"' -f4 | xargs meshvault forget
! cloned || false
same "$(dump latest /srv/order-3)" order-3
