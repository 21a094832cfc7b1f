# The job that has all of a path beats a newer one that has a corner of it, or nothing.
mkdir -p root/{etc,home/{ann/mail,bob}}
echo text | tee root/etc/conf root/home/ann/mail/inbox >root/home/bob/thesis
home=$here/root/home
backup --dataset home "$home"
backup --dataset mail "$home/ann/mail"
exits 0 "has only a part of $home" restore "latest:$home" --target all
diff -r all "$home"
restore "latest:$home" --dataset mail --target corner
same "$(ls corner)" ann

backup --dataset hollow root --exclude "$home/*"
restore "latest:$home" --target again
diff -r again "$home"

# Every command looks in the same way.
backup --dataset system root --exclude "$home"
meshvault ls latest "$home/bob" --host "$HOST" | grep thesis
meshvault diff "latest:$home" "latest:$home" --host "$HOST"

# Within a dataset, the job may have been narrowed for good, so the user must say.
backup --dataset home "$home/bob"
exits 1 "name one by its ID" restore "latest:$home" --dataset home --target open
absent open
restore "latest:$home" --dataset home --path "$home" --target said
diff -r said "$home"

# A folder that really is empty now is not filled from an older job.
rm -r "$home"/*
backup --dataset system root
restore "latest:$home" --target emptied
same "$(ls emptied)" ""
