# When summer time ends, the time that is printed still names one snapshot.
mkdir data
for zone in Europe/Berlin,2025-10-26T00,2025-10-26T01 America/New_York,2025-11-02T05,2025-11-02T06; do
	IFS=, read -r TZ first second <<<"$zone"
	export TZ
	for hour in "$first" "$second"; do
		echo "$hour" >data/file
		backup data --time "$hour:40:00Z" --tag "$hour"
	done
	for hour in "$first" "$second"; do
		printed=$(meshvault snapshots --host "$HOST" --tag "$hour" | grep -oE '2025-..-.. [0-9:+-]+')
		same "$(dump latest --before "$printed" "$here/data/file")" "$hour"
	done
	exits 1 "comes twice" dump latest --before "${printed:0:19}" "$here/data/file"
done
