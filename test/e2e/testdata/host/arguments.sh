# A dump command's options are never taken for the backup's.
for words in "echo -n public" "echo -h db" "echo --unknown" "echo -- -n" "echo shop --json"; do
	exits 1 "after --" backup -q --stdin-from-command $words
done
exits 1 "after --" backup echo -n --stdin-from-command
exits 1 "add --stdin-from-command" backup --stdin-filename shop.sql -- . .
exits 1 "takes one value" backup . --dataset a --dataset b
exits 1 "takes one value" meshvault serve --config none --data a --data b
same "$(count)" 0
backup --stdin-from-command -- echo -n public
backup --dataset plain --stdin-from-command echo shop
same "$(dump latest /stdin --dataset default)$(dump latest /stdin --dataset plain)" publicshop

# A reader that leaves ends a listing, but no backup and no restore.
mkdir many
(cd many && seq -f '%0100g' 3000 | xargs touch)
set -o pipefail
backup -v many --dataset many 2>&1 | head -1
restore latest -v --dataset many --target copy 2>&1 | head -1
diff -r many "copy$here/many"
exits 141 "" bash -o pipefail -c 'meshvault ls latest --host "$HOST" --dataset many | head -1'
set +o pipefail

same "$(meshvault snapshots --json --host 'argu*' --dataset '[!dm]*' | grep -o '"dataset":"[a-z]*"')" '"dataset":"plain"'

for place in s3://longterm/2027 s3:s3.example/longterm sftp:backup.example:/srv; do
	exits 1 "takes a folder on this machine" meshvault export latest --host "$HOST" --dataset plain --to "$place"
	exits 1 "takes a folder on this machine" restore latest --dataset plain --target "$place"
	exits 1 "takes a folder on this machine" meshvault seed export --for other --to disk "$place"
	absent "${place%%/*}"
done
