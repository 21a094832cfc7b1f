# Needs: jq
# Where "latest" could mean several hosts or datasets, export and find take them all. Other commands refuse, unless a path decides.
mkdir etc home db
for name in etc home db; do echo "$name" >"$name/in-$name"; done
backup --dataset system etc
backup --dataset users home
backup --dataset users db
echo newer >etc/in-etc
backup --dataset system etc
meshvault backup --host "$HOST-b" --dataset system etc

for command in "restore latest --target out" "ls latest" "snapshots latest" "forget latest" "hold latest" "restore $(date +%F -d tomorrow) --target out"; do
	# shellcheck disable=SC2086
	exits 1 "several datasets: $HOST/system, $HOST/users; name one with --dataset" meshvault $command --host "$HOST"
	# shellcheck disable=SC2086
	exits 1 "several hosts: $HOST/system, $HOST-b/system; name one with --host" meshvault $command --host "$HOST*" --dataset system
done
absent out
same "$(count)" 4
exits 1 "several hosts" meshvault dump latest "$here/etc/in-etc" --host "$HOST*"

same "$(dump latest "$here/etc/in-etc")" newer
same "$(meshvault dump latest "$here/home/in-home" --host "$HOST*")" home
restore latest --path "$here/home" --target out
restore latest --dataset system --target out

exits 0 "" meshvault find -s latest --host "$HOST*" 'in-*' --json
same "$(jq -r '.[] | . as $s | .matches[] | select(.host == $s.host and .dataset == $s.dataset) | "\(.host)/\(.dataset)"' .out | xargs)" "$HOST/system $HOST/users $HOST/users $HOST-b/system"
same "$(jq '[.[].matches[]] | length' .out)" 4
exits 0 "" meshvault find -s latest --host "$HOST*" "$here/etc/in-etc"
same "$(grep -c /in-etc .out)" 2
meshvault export latest --host "$HOST*" --to archive --json >exported
same "$(field snapshots <exported)" 4
exits 1 "no such snapshot" meshvault export latest --host "$HOST-none*" --to archive

# Two datasets each have a dump of one name.
for name in shop stock; do echo $name | backup --dataset $name --stdin; done
exits 1 "several datasets" dump latest /stdin
exits 0 "" meshvault find -s latest --host "$HOST" /stdin
same "$(grep -cx /stdin .out)" 2
