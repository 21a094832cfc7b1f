# A disk that a wildcard did not find on the last night has not been deleted.
mkdir -p disks/{a/data,b}
mount -t tmpfs none disks/b
mkdir disks/b/data
echo rows | tee disks/a/data/{1..20} >disks/b/data/ledger
printf 'paths = ["disks/*/data"]\n' >job.toml
backup --config job.toml
meshvault restore-hosts "$HOST" --target again
umount disks/b
backup --config job.toml
for target in again fresh; do
	meshvault restore-hosts "$HOST" --target $target
	same "$(cat "$target/$HOST/default$here/disks/b/data/ledger")" rows
done
