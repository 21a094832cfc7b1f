# A catch-up names the files of which it can't tell whether they were deleted, and removes them once it can.
mkdir data
echo rows | tee data/{1..20} data/wal >data/sort.tmp
backup data --exclude '*.tmp'
meshvault restore-hosts "$HOST" --target out
rm data/wal
backup data --exclude '*.tmp'
for _ in 1 2; do
	exits 0 data/wal meshvault restore-hosts "$HOST" --target out
done
rm data/sort.tmp
backup data --exclude '*.tmp'
meshvault restore-hosts "$HOST" --target out
diff -r data "out/$HOST/default$here/data"
