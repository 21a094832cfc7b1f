# A job that is made for a path beats a newer one that has left some of it out.
mkdir -p root/{etc,srv/{data,www}}
echo text | tee root/etc/conf root/srv/data/shop.db >root/srv/www/index
srv=$here/root/srv
backup --dataset srv "$srv"
backup --dataset system root --exclude "$srv/data"
exits 0 "has only a part of $srv" restore "latest:$srv" --target all
diff -r all "$srv"
exits 0 "dataset system" restore "latest:$srv/www" --target www
same "$(grep -c warning .said)" 0

# If each has left out something that the other has, the user must say.
backup --dataset srv "$srv" --exclude index
backup --dataset system root --exclude "$srv/data"
exits 1 "name one by its ID" restore "latest:$srv" --target split

# A job that stopped long ago is only named.
mkdir old
echo text | tee old/page >old/scratch.tmp
backup --dataset once old --time 2021-01-01
backup --dataset nightly old --exclude '*.tmp'
exits 0 "may have left out $here/old/scratch.tmp" restore "latest:$here/old" --target new
same "$(ls new)" page

# Two datasets with the same patterns are no rivals.
backup --dataset once old --exclude '*.tmp'
echo more >old/added
backup --dataset nightly old --exclude '*.tmp'
exits 0 "dataset nightly" restore "latest:$here/old" --target alike
same "$(grep -c warning .said)" 0

# If both exclude something in a folder that has changed, a missing file may have been excluded too.
mv old/page old/renamed
backup --dataset nightly old --exclude '*.tmp'
exits 0 "may have left out $here/old/page" restore "latest:$here/old" --target moved
same "$(echo moved/*)" "moved/added moved/renamed"

# In a folder that has not changed, it was.
mkdir -p box/shop
echo text | tee box/shop/{orders.db,notes} >box/shop/lock.tmp
backup --dataset shop box/shop --exclude '*.tmp'
backup --dataset box box --exclude '*.db' --exclude '*.tmp'
exits 0 "has only a part of $here/box/shop" restore "latest:$here/box/shop" --target shop
same "$(echo shop/*)" "shop/notes shop/orders.db"

# What is missing beside an excluded file may have been deleted.
mkdir -p spool/outbox
echo text | tee spool/conf >spool/outbox/order
backup --dataset before spool
mv spool/outbox/{order,lock.tmp}
backup --dataset spool spool --exclude '*.tmp'
exits 1 "name one by its ID" restore "latest:$here/spool/outbox" --target outbox
absent outbox

# A job of all the folders in a path beats a later one of a corner, and a corner beside it is named.
mkdir -p home/{ann/mail,bob} pair/{left,right}
echo text | tee home/ann/{mail/inbox,thesis} home/bob/ledger pair/left/a >pair/right/b
backup --dataset home home/*
backup --dataset mail home/ann/mail
exits 0 "has only a part of $here/home" restore "latest:$here/home" --target homes
diff -r homes home
backup --dataset left pair/left
backup --dataset right pair/right
exits 0 "may have left out $here/pair/left" restore "latest:$here/pair" --target half

# An empty folder may be the bare mount point of a disk that has its own job.
mkdir -p top/archive
echo text | tee top/index >top/archive/contracts
backup --dataset archive top/archive
rm top/archive/contracts
backup --dataset top top
exits 0 "may have left out $here/top/archive" restore "latest:$here/top/archive" --target emptied
same "$(ls emptied)" ""
# With an old time it may be either, as after `rsync -a --delete` from an empty folder.
touch -d yesterday top/archive
backup --dataset top top
exits 1 "name one by its ID" restore "latest:$here/top/archive" --target archive
exits 1 "of dataset archive" restore "latest:$here/top/archive" --target archive
absent archive
restore "latest:$here/top/archive" --dataset archive --target archive
same "$(ls archive)" contracts
exits 0 "dataset top" restore "latest:$here/top" --target tops
mkdir -p bay/disk/{2025,2026}
echo text | tee bay/index bay/disk/2025/a >bay/disk/2026/b
backup --dataset years bay/disk/*
rm -r bay/disk/*
touch -d yesterday bay/disk
backup --dataset bay bay
exits 1 "name one by its ID" restore "latest:$here/bay/disk" --target years
exits 1 "of dataset years" restore "latest:$here/bay/disk" --target years
absent years
restore "latest:$here/bay/disk" --dataset years --target years
same "$(echo years/*/*)" "years/2025/a years/2026/b"

# With the same patterns and a folder that keeps its time, a deleted file can't be told from an excluded one.
touch -r old stamp
rm old/added
touch -r stamp old
backup --dataset once old --exclude '*.tmp'
exits 1 "name one by its ID" restore "latest:$here/old" --target untold
