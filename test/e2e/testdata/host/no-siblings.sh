# One site makes no siblings: not of backups that overlap, nor by an undelete.
none() {
	same "$(snapshots | grep -c '"sibling":true')" 0
	same "$(meshvault ls latest --host "$HOST" 2>&1 | grep -c 'has a sibling')" 0
	same "$(meshvault report --all --json | grep -c '"siblings"[],]')" 0
}
mkdir src
echo text >src/file
backup --stdin-from-command -- sh -c 'meshvault backup --host "$HOST" src >/dev/null; echo rows'
same "$(count)" 2
none

backup src
second=$(snapshots | grep -oE '"id":"[0-9a-f]+' | cut -d'"' -f4 | tail -1)
meshvault forget "$second"
backup src
meshvault undelete "$second"
none
