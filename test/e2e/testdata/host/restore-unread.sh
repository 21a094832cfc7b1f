# Needs: root setpriv
# What a backup could not read, and had no earlier version of, is neither restored nor removed.
mkdir -p src/payroll
touch src/a src/b src/c src/secret src/payroll/list
chown 4001 src/secret src/payroll
chmod 700 src/secret src/payroll
exits 3 "" setpriv --bounding-set -dac_override,-dac_read_search meshvault backup --host "$HOST" src
exits 1 "of those asked for" restore "latest:$here/src/secret" --target out --verify
exits 1 "of those asked for" restore "latest:$here/src" --target out --include secret
exits 1 "could not read that folder" dump "latest:$here/src/payroll"
exits 0 "could not read it" restore "latest:$here/src" --target out
exits 0 "payroll: the backup could not read it" restore "latest:$here/src" --target found --include '[al]*'
exits 0 "" restore "latest:$here/src" --target found --include /a
same "$(grep -c payroll .said)" 0
exits 0 "payroll: the backup could not read it" meshvault ls latest "$here/src/payroll" --host "$HOST"
exits 0 "could not read everything in 1 snapshot" meshvault find list --snapshot latest --host "$HOST"
partial=$(snapshots | grep -oE '"id":"[0-9a-f]+' | cut -d'"' -f4)
backup src
meshvault diff "$partial" latest | grep -F "?    $here/src/payroll/list"
meshvault diff latest "$partial" | grep -F "?    $here/src/payroll/list"
