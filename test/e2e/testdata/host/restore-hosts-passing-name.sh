# On the night when a wildcard's disk is not mounted, another of its matches is deleted.
mkdir -p srv/{www,scratch,disk}
mount -t tmpfs none srv/disk
echo rows | tee srv/www/{1..20} >srv/disk/ledger
printf 'paths = ["srv/*"]\n' >job.toml
backup --config job.toml
umount srv/disk
rmdir srv/scratch
backup --config job.toml
meshvault restore-hosts "$HOST" --target out
same "$(cat "out/$HOST/default$here/srv/disk/ledger")" rows
