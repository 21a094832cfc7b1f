# Needs: root chattr mkfs.ext4
# What an earlier job saved with a lock does not keep a later job's files out.
disk ext4 work
cd work || exit
mkdir -p etc/keys srv
echo monday | tee etc/{resolv.conf,keys/host} >srv/index
chattr +i etc/{resolv.conf,keys} srv/index
backup etc srv
chattr -i etc/{resolv.conf,keys}
echo tuesday | tee etc/resolv.conf >etc/keys/host
backup etc
for _ in first again; do
	meshvault restore-hosts "$HOST" --target out --verify
	diff -r etc "out/$HOST/default$PWD/etc"
	lsattr "out/$HOST/default$PWD/srv/index" | grep '^-*i'
done
