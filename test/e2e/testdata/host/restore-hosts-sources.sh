# A source that a newer snapshot names too is as that one has it.
mkdir -p home/{ann/outbox,bob}
echo text | tee home/ann/outbox/order-1 >home/bob/ledger
backup --dataset home home/*
mv home/ann/outbox/order-{1,2}
backup --dataset home home/ann
meshvault restore-hosts "$HOST" --dataset home --target out --verify
diff -r home/ann "out/$HOST/home$here/home/ann"
same "$(cat "out/$HOST/home$here/home/bob/ledger")" text

# --path finds a source in a list that is too long for the record, and only a source.
mkdir -p users/ann
echo monday >users/ann/ledger
backup --dataset users users/*
mkdir users/a-new-colleague-{100..250}
echo tuesday >users/ann/ledger
backup --dataset users users/*
backup --dataset users users/a-new*
meshvault restore-hosts "$HOST" --dataset users --path "$here/users/ann" --target out
same "$(cat "out/$HOST/users$here/users/ann/ledger")" tuesday
same "$(meshvault snapshots --host "$HOST" --path "$here/users/ann" --json | jq length)" 2

# Its age does not hide what else is wrong with a snapshot.
exits 3 "" backup --dataset partial users/ann users/missing
exits 3 "" meshvault restore-hosts "$HOST" --dataset partial --target out --within 0s
grep 'stale.*days old.*could not read' .out
backup --dataset corners users/ann
mkdir users/{ann,a-new-colleague-{100..250}}/public
backup --dataset corners users/*/public
same "$(count --dataset corners --path "$here/users/ann")" 1

# What a later job excludes from a source that both name is restored.
mkdir etc www
echo text | tee etc/{conf,site.key} >www/index
backup --dataset keys etc www
backup --dataset keys etc users/ann --exclude '*.key'
meshvault restore-hosts "$HOST" --dataset keys --target out --verify --delete
diff -r etc "out/$HOST/keys$here/etc"

# A later job of an inner folder says what was deleted there, also if that is everything.
mkdir -p shop/{outbox,spool}
echo text | tee shop/index shop/outbox/order-1 >shop/spool/job
backup --dataset shop shop
mv shop/outbox/order-{1,2}
rm shop/spool/job
backup --dataset shop shop/{outbox,spool}
meshvault restore-hosts "$HOST" --dataset shop --target out --verify
diff -r shop "out/$HOST/shop$here/shop"
# So does a later job of the folder around it.
mv shop/outbox/order-{2,3}
backup --dataset shop shop
meshvault restore-hosts "$HOST" --dataset shop --target later --verify
diff -r shop "later/$HOST/shop$here/shop"

# An import does not say what it left out.
backup --dataset imports etc www --time 2024-01-01
backup --dataset imports etc users/ann --exclude '*.key' --time 2024-01-02
rm etc/site.key
touch -d 2024-01-03 etc
backup --dataset imports etc shop --time 2024-01-03
exits 3 "an import does not record" meshvault restore-hosts "$HOST" --dataset imports --target out --verify
same "$(ls "out/$HOST/imports$here/etc" | xargs)" "conf site.key"
exits 0 "may have left out $here/etc/site.key" restore "latest:$here/etc" --dataset imports --target imported
