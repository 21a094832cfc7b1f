# Beside an ID, "latest" is of its host and its dataset, as far as no option says otherwise.
mkdir home etc
echo text | tee home/a >etc/b
backup --dataset home home
id=$(snapshots | grep -oE '"id":"[0-9a-f]+' | cut -d'"' -f4)
backup --dataset etc etc
meshvault backup --host "other-$HOST" --dataset home etc
meshvault diff --json "$id" latest --host "$HOST" | grep "\"target_snapshot\":\"$id"
meshvault diff --json "$id" latest --dataset home | grep "\"target_snapshot\":\"$id"
