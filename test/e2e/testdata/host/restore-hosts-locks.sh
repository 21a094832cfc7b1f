# Needs: root chattr mkfs.ext4
# What an earlier job saved with a lock does not keep a later job's files out.
disk ext4 work
cd work || exit
mkdir -p etc/keys srv
echo monday | tee etc/{resolv.conf,keys/host} >srv/index
ln etc/resolv.conf srv/twin
chattr +i etc/{resolv.conf,keys} srv/index
backup etc srv
chattr -i etc/{resolv.conf,keys}
echo tuesday | tee etc/resolv.conf >etc/keys/host
backup etc
for _ in first again; do
	meshvault restore-hosts "$HOST" --target out --verify
	diff -r etc "out/$HOST/default$PWD/etc"
	lsattr "out/$HOST/default$PWD/srv/index" | grep '^-*i'
done

# A folder that only leads to the later job's source keeps its lock.
mkdir -p vault/inbox
echo text >vault/inbox/letter
chattr +i vault
backup --dataset vault vault
backup --dataset vault vault/inbox
meshvault restore-hosts "$HOST" --dataset vault --target out
lsattr -d "out/$HOST/vault$PWD/vault" | grep '^-*i'
mkdir logs
echo monday >logs/monday
chattr +a logs
backup --dataset logs logs
echo tuesday >logs/tuesday
backup --dataset logs logs/tuesday
meshvault restore-hosts "$HOST" --dataset logs --target out
diff -r logs "out/$HOST/logs$PWD/logs"
lsattr -d "out/$HOST/logs$PWD/logs" | grep '^-*a'

# A file keeps its lock under the names that a later job has not replaced, whether or not the new file is locked.
mkdir -p conf jail
echo monday | tee conf/{hosts,passwd} >conf/group
ln conf/* jail
chattr +i conf/*
backup --dataset linked conf jail
meshvault restore-hosts "$HOST" --dataset linked --target early
chattr -i conf/*
rm conf/{hosts,passwd}
echo tuesday | tee conf/hosts >conf/passwd
chattr +i conf/passwd jail/{hosts,passwd}
backup --dataset linked conf
locked() { (cd "$1" && lsattr conf/* jail/* | awk '$1 ~ /i/ { print $2 }' | xargs); }
for target in out out early; do
	meshvault restore-hosts "$HOST" --dataset linked --target $target --verify
	copy=$target/$HOST/linked$PWD
	diff -r conf "$copy/conf"
	diff -r jail "$copy/jail"
	same "$(locked "$copy")" "conf/passwd jail/hosts jail/passwd"
	[ "$copy/conf/group" -ef "$copy/jail/group" ]
done

# So it does after a plain restore.
chattr -i conf/passwd
echo wednesday >conf/passwd
ln conf/passwd jail/spare
chattr +i conf/passwd
restore "latest:$PWD/conf" --dataset linked --target conf
same "$(cat conf/passwd jail/spare | xargs), $(locked .)" "tuesday wednesday, conf/passwd jail/hosts jail/passwd jail/spare"
