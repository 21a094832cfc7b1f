# Needs: root
# A backup tells machines apart with no option, by /etc/machine-id.
mkdir srv etc
echo text >srv/file
cp -a /etc/{hosts,passwd,group} etc
mount --bind etc /etc
for id in 1 2 1; do
	printf '%032d\n' $id >/etc/machine-id
	backup srv
done
exits 1 "several machines" restore latest --target out

# A backup that can't say its machine, like one of an earlier release, may be either's. It is never chosen, and never left out.
[ ! -d /sys/class/dmi ] || mount -t tmpfs none /sys/class/dmi
: >/etc/machine-id
id=$(backup srv --json | jq -r .id)
exits 1 "several machines" restore latest --target out
meshvault export latest --host "$HOST" --to archive --json | jq -e --arg id "$id" '.ids | length == 3 and index($id) != null'
