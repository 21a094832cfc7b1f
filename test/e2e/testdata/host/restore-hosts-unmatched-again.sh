# A disk that a wildcard missed on the last night is restored from the night before. Then that night can't be had.
mkdir -p disks/{a/data,b}
mount -t tmpfs none disks/b
mkdir disks/b/data
echo first | tee disks/a/data/{1..20} >disks/b/data/ledger
printf 'paths = ["disks/*/data"]\n' >job.toml
backup --config job.toml
echo second >disks/b/data/ledger
second=$(backup --config job.toml --json | tail -1 | jq -r .id)
umount disks/b
backup --config job.toml
meshvault restore-hosts "$HOST" --target out
meshvault forget "$second"
exits 1 "" meshvault restore-hosts "$HOST" --target out
same "$(cat "out/$HOST/default$here/disks/b/data/ledger")" second
