# Two datasets name all the folders in a path. What the newer one lacks may have been deleted.
mkdir -p home/{ann,bob}
echo monday | tee home/ann/{thesis,draft} >home/bob/ledger
touch -d yesterday home
backup --dataset weekly home/*
rm -r home/bob
echo tuesday >home/ann/thesis
backup --dataset daily home/*
exits 1 "name one by its ID" restore "latest:$here/home" --target open
absent open

# Once both have run without it, the newest is taken.
backup --dataset weekly home/*
echo wednesday >home/ann/thesis
backup --dataset daily home/*
exits 0 "may have left out $here/home/bob" restore "latest:$here/home" --target both
diff -r both home

# So may a file beside an excluded one.
mkdir -p users/{ann,bob}
echo monday | tee users/ann/{thesis,draft} >users/bob/ledger
backup --dataset all users/*
mv users/ann/{draft,lock.tmp}
backup --dataset tidy users/* --exclude '*.tmp'
exits 1 "name one by its ID" restore "latest:$here/users" --target beside

# A job that has the whole folder settles it.
mkdir -p teams/{red,blue}
touch -d yesterday teams
backup --dataset whole teams
backup --dataset each teams/*
mkdir teams/green
backup --dataset red teams/red
exits 0 "dataset whole" restore "latest:$here/teams" --target settled

# In a folder that has not changed, nothing was deleted.
mkdir -p sites/{shop,blog}
backup --dataset sites sites/*
backup --dataset shop sites/shop
exits 0 "has only a part of $here/sites" restore "latest:$here/sites" --target unchanged
diff -r unchanged sites
