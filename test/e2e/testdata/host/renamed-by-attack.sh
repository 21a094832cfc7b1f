# An attack renames the very files that a wildcard names, so its backup is the first of a new job.
mkdir db
for i in $(seq 20); do seq "${i}0000" "${i}6000" >"db/table-$i.sql"; done
for _ in 1 2 3; do backup db/*; done
cp -a db good
for file in db/*; do
	head -c "$(stat -c %s "$file")" /dev/urandom >"$file.locked"
	rm "$file"
done
backup db/*
backup db/*

exits 3 "" meshvault restore-hosts "$HOST" --target mixed
exits 0 "" meshvault restore-hosts "$HOST" --target out --last-good
grep "^1 restored, 0 doubtful" .out
diff -r good "out/$HOST/default$here/db"
exits 0 "" meshvault hold --host "$HOST" --last-good
grep "Holding snapshot" .out
