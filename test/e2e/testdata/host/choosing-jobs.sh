# A job that lacks a path does not hide the other jobs of its dataset.
mkdir -p root/{home,etc}
echo old | tee root/etc/conf >root/home/ledger
backup --dataset before root
echo new >root/home/ledger
backup root/home
backup root --exclude "$here/root/home"
exits 1 "name one by its ID" dump latest "$here/root/home/ledger"
exits 1 "name one by its ID" dump latest "$here/root/home/ledger" --dataset default
same "$(dump latest "$here/root/home/ledger" --path "$here/root/home")" new

# A list that is too long for the record is still only a corner of its folder.
mkdir docs
for i in $(seq 100 250); do echo "$i" >"docs/invoice-number-$i.pdf"; done
echo text >docs/thesis
backup --dataset docs docs
backup --dataset pdf "$here"/docs/*.pdf
exits 0 "has only a part of" restore "latest:$here/docs" --target all
diff -r all docs

# A job that went through a symlink beats one that has only the link.
mkdir -p srv/logs disk/data
echo text | tee disk/data/shop.db >srv/logs/today
ln -s "$here/disk/data" srv/data
backup --dataset data "$here/srv/data/"
backup --dataset earlier srv
mv srv/logs srv/logs-2027
ln -s logs-2027 srv/logs
backup --dataset system srv
exits 0 "has only the symlink" restore "latest:$here/srv/data" --target data
diff -r data disk/data

# A link that has replaced a folder is the latest of that path.
restore "latest:$here/srv/logs" --target logs
same "$(readlink logs/logs)" logs-2027
