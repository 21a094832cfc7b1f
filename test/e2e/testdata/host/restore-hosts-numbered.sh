# A job is no dated run of another just because their paths differ only in a digit.
mkdir data1 data2
echo text | tee data1/file >data2/file
ago() { date -u -d "$1 days ago" +%FT%TZ; }
backup data1 --time "$(ago 11)"
backup data2 --time "$(ago 10)"
backup data1
exits 0 "$here/data2" meshvault restore-hosts "$HOST" --target out
