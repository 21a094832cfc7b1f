# A list from a pipe holds for every job.
mkdir etc srv
touch etc/{settings.conf,a.key} srv/{page,b.key}
printf '[[job]]\nname = "%s"\npaths = ["%s"]\n' etc etc srv srv >backup.toml
backup --config backup.toml --exclude-file <(echo '*.key')
restore "latest:$here/srv" --target out
same "$(ls out)" page

# find takes latest for the folder with which a pattern begins.
meshvault find --host "$HOST" -s latest "$here/etc/**/*.conf" "$here/srv/p*" "$here/nowhere/*" >found
grep -q settings.conf found
grep -q page found
meshvault find --host "$HOST" -s latest -i "$here/etc/SETTINGS.conf" | grep settings.conf

# An archive has no made-up folder, whose owner and mode tar would apply.
mkdir -p root/var/db
chmod 700 root/var/db
backup --dataset shop --stdin-from-command --stdin-filename /var/db/shop.sql -- echo rows
dump latest --dataset shop | tar -xp -C root
same "$(stat -c %a root/var/db) $(cat root/var/db/shop.sql)" "700 rows"

# With -i, a job's source may be spelt otherwise too.
mkdir -p top/shop
touch top/{index,shop/orders.db}
backup --dataset top top --exclude shop
backup --dataset orders top/shop
meshvault find --host "$HOST" -s latest -i "$here/top/Shop/orders.db" | grep orders.db

# A job's command runs where its scripts do, and one from the command line where it was typed.
mkdir conf
echo here >copy
printf '[[job]]\nname = "copy"\nbefore = "echo beside >copy"\ncommand = ["cat", "copy"]\n' >conf/copy.toml
backup --config conf/copy.toml
same "$(dump latest /stdin --dataset copy)" beside
echo 'dataset = "copy"' >conf/options.toml
backup --config conf/options.toml --stdin-from-command -- cat copy
same "$(dump latest /stdin --dataset copy)" here
