# The latest of a host is that of the dataset which has the path.
mkdir files empty
echo text >files/old
backup --dataset db --stdin-from-command --stdin-filename shop.sql -- echo rows
backup --dataset inside --stdin-from-command --stdin-filename "$here/files/extra.sql" -- echo extra
backup files
mv files/old files/new
backup files
same "$(dump latest /shop.sql) $(dump latest "$here/files/extra.sql")" "rows extra"
restore latest:/shop.sql --target copy
same "$(cat copy/shop.sql)" rows

# It is never an older one, which the user did not ask for.
exits 1 "has no $here/files/old" dump latest "$here/files/old"
exits 1 "has no /nowhere" dump latest /nowhere

# A first backup with nothing in it is flagged.
exits 0 "holds no data" backup empty --dataset empty
exits 0 "holds no data" backup --dataset silent --stdin-from-command true
same "$(snapshots | grep -o '"shrunken":true' | wc -l)" 2

# The folders above a dump are made up, and don't change real ones.
mkdir -m 700 private
backup --dataset private --stdin-from-command --stdin-filename "$here/private/dump.sql" -- echo rows
restore "latest:$here" --dataset private --target .
same "$(stat -c %a private) $(cat private/dump.sql)" "700 rows"

meshvault forget latest --host "$HOST" --dataset private
same "$(meshvault trash --json --host 'choos*' | grep -c private)" 1
