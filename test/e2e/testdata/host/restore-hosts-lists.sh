# A list that is too long for the record is still spared path by path, and checked so.
mkdir -p srv/files
for i in $(seq 100 250); do echo "$i" >"srv/files/invoice-number-$i"; done
back=out/$HOST/default$here/srv/files
again() { meshvault restore-hosts "$HOST" --target out --verify --delete; }
backup "$here"/srv/files/*
backup "$here"/srv/files/invoice-number-{100..249}
again
echo junk >"$back/invoice-number-250"
again
same "$(cat "$back/invoice-number-250")" 250
backup srv
again
same "$(cat "$back/invoice-number-250")" 250
