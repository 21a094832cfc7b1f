# Needs: jq
# What a backup has carried forward from an earlier one replaces nothing, and no command passes it off as new.
mkdir -p host/etc host/books/2027
echo march | tee host/etc/hosts host/books/2027/ledger >host/books/2027/lost
first=$(backup --json host/etc host/books | tail -1 | jq -r .id)
mv host/books away
exits 3 "" backup host/etc host/books
mv away host/books
echo june | tee host/etc/{hosts,stray} host/books/2027/ledger >host/books/2027/added

state() { (cd host && grep -r . . | sort | xargs); }
books="./books/2027/added:june ./books/2027/ledger:june ./books/2027/lost:march"
for folder in books books/2027; do
	rm host/books/2027/lost
	exits 1 "old copy" restore "latest:$here/host/$folder" --target "host/$folder" --delete
	same "$(state)" "$books ./etc/hosts:june ./etc/stray:june"
done
exits 1 "old copy" restore "latest:$here/host/books/2027/ledger" --target host/books/2027
exits 1 "old copy" restore "latest:$here/host" --include ledger --target host
exits 0 "host/books: it is an old copy" restore "latest:$here/host" --target host --delete --verify
same "$(state)" "$books ./etc/hosts:march"

exits 3 "old copy" meshvault restore-hosts "$HOST" --target all --verify
same "$(cat "all/$HOST/default$here/host/books/2027/ledger")" march
exits 1 "nothing was written" dump latest "$here/host/books/2027/ledger" --target host/books/2027/ledger
same "$(cat host/books/2027/ledger)" june
exits 0 "old copy" dump latest "$here/host"
exits 0 "old copy" meshvault ls latest "$here/host/books/2027" --host "$HOST"
same "$(meshvault ls latest --host "$HOST" --json | jq -r 'select(.carried.last_read) | .name' | xargs)" "books 2027 ledger lost"
exits 0 "old copy" meshvault find ledger --host "$HOST"
meshvault diff "$first" latest | grep -x "?  *$here/host/books/"
meshvault test-restore --host "$HOST" | grep "could not read 1 item"
