# Needs: root setpriv
# Where one job has carried a path forward, latest is the job that read it last.
mkdir -p src/books
touch src/other
unreadable() {
	chmod 0 src/books
	exits 3 "" setpriv --bounding-set -dac_override,-dac_read_search meshvault backup --host "$HOST" --dataset all src
	chmod 755 src/books
}
echo january >src/books/ledger
backup --dataset books src/books
echo march >src/books/ledger
backup --dataset all src
unreadable
exits 1 "old copy" restore "latest:$here/src/books" --target carried
same "$(cat carried/ledger)" march

echo june >src/books/ledger
backup --dataset books src/books
unreadable
exits 0 "of dataset all is newer, but" restore "latest:$here/src/books" --target read
same "$(cat read/ledger)" june
same "$(dump latest "$here/src/books/ledger")" june

# An old copy does not displace a newer job that only excludes something.
touch src/books/draft.tmp
backup --dataset all src
unreadable
backup --dataset books src/books --exclude '*.tmp'
restore "latest:$here/src/books" --target excluded
