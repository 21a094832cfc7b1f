# An attack deletes nearly all that a shell's wildcard matches. The next backup is of a new job, and is shrunken all the same.
mkdir db
for i in $(seq 20); do seq "${i}0000" "${i}6000" >"db/table-$i.sql"; done
for _ in 1 2 3; do backup db/*; done
cp -a db good
rm db/table-{3..20}.sql
backup db/*
backup db/*

exits 3 "" meshvault restore-hosts "$HOST" --target newest
exits 0 "" meshvault restore-hosts "$HOST" --target out --last-good
diff -r good "out/$HOST/default$here/db"
meshvault hold --host "$HOST" --last-good
snapshots | jq -e 'map(select(.held) | .paths | length) == [20]'
