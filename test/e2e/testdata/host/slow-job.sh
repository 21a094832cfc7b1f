# A job that ends last need not have the newer files.
mkdir db
mkfifo began go
dump_orders() { backup --stdin-from-command --stdin-filename "$here/db/orders" -- sh -c "$1"; }
dump_orders 'echo old; echo >began; cat go' &
slow=$!
cat began
echo new >db/orders
touch -d tomorrow db/orders
backup db
true >go
wait "$slow"
same "$(dump latest "$here/db/orders")" new
meshvault restore-hosts "$HOST" --target out --verify --delete
same "$(cat "out/$HOST/default$here/db/orders")" new

# One that began later has them, whatever their times say.
dump_orders 'echo end'
same "$(dump latest "$here/db/orders")" end
meshvault restore-hosts "$HOST" --target out --verify --delete
same "$(cat "out/$HOST/default$here/db/orders")" end
