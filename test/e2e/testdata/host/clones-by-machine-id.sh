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
