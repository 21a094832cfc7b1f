# A source that a newer snapshot names too is as that one has it.
mkdir -p home/{ann/outbox,bob}
echo text | tee home/ann/outbox/order-1 >home/bob/ledger
backup --dataset home home/*
mv home/ann/outbox/order-{1,2}
rm -r home/bob
backup --dataset home home/*
meshvault restore-hosts "$HOST" --dataset home --target out --verify
diff -r home/ann "out/$HOST/home$here/home/ann"
same "$(cat "out/$HOST/home$here/home/bob/ledger")" text

# A later job may have seen only the mount point of a source, bare or with a stray file.
mkdir -p srv/{bare,stray,live}
echo text | tee srv/{bare,stray}/contracts srv/live/{kept,deleted} >srv/index
chmod 700 srv/bare
backup --dataset srv srv/{bare,stray,live}
rm srv/{bare,stray}/contracts srv/live/deleted
chmod 755 srv/bare
echo text >srv/stray/note
backup --dataset srv srv
for _ in first again; do
	meshvault restore-hosts "$HOST" --dataset srv --target out --verify --delete
	same "$(cd "out/$HOST/srv$here/srv" && echo */* "$(stat -c %a bare)")" "bare/contracts live/kept stray/contracts stray/note 700"
done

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

# A later job's own files are brought up to date in a folder that it does not prune.
echo newer >srv/stray/note
backup --dataset srv srv
meshvault restore-hosts "$HOST" --dataset srv --target out --verify
same "$(cat "out/$HOST/srv$here/srv/stray/note")" newer
mkdir srv/stray/current
echo text >srv/stray/current/toc
backup --dataset srv srv
meshvault restore-hosts "$HOST" --dataset srv --target out
rm -r srv/stray/current
echo file >srv/stray/current
backup --dataset srv srv
meshvault restore-hosts "$HOST" --dataset srv --target out --delete
same "$(cd "out/$HOST/srv$here/srv/stray" && cat current contracts | xargs)" "file text"

# An empty folder in a source that both name may be the mount point of a disk that only one has seen.
mkdir -p both/disk
echo text | tee both/index >both/disk/contracts
backup --dataset both both www
rm both/disk/contracts
touch -d yesterday both/disk
backup --dataset both both etc
meshvault restore-hosts "$HOST" --dataset both --target out --verify
same "$(cat "out/$HOST/both$here/both/disk/contracts")" text
