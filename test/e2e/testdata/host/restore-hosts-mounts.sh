# Needs: root
# A later job may have seen only the mount point of a source, bare or with a stray file.
mkdir -p srv/{bare,stray,live}
mount -t tmpfs none srv/bare
mount -t tmpfs none srv/stray
echo text | tee srv/{bare,stray}/contracts srv/live/{kept,deleted} >srv/index
chmod 700 srv/bare
backup --dataset srv srv/{bare,stray,live}
umount srv/{bare,stray}
rm srv/live/deleted
chmod 755 srv/bare
echo text >srv/stray/note
backup --dataset srv srv
for _ in first again; do
	meshvault restore-hosts "$HOST" --dataset srv --target out --verify --delete
	same "$(cd "out/$HOST/srv$here/srv" && echo */* "$(stat -c %a bare)")" "bare/contracts live/kept stray/contracts stray/note 700"
done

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
mkdir -p both/disk etc www
mount -t tmpfs none both/disk
echo text | tee both/index >both/disk/contracts
backup --dataset both both www
umount both/disk
backup --dataset both both etc
meshvault restore-hosts "$HOST" --dataset both --target out --verify
same "$(cat "out/$HOST/both$here/both/disk/contracts")" text

# Nor does a name that both have make the mount point the disk.
mkdir -p host/home/ann
echo text >host/hosts
mount -t tmpfs none host/home
mkdir host/home/{ann,bob}
echo text | tee host/home/ann/thesis >host/home/bob/ledger
backup --dataset host host/home
umount host/home
backup --dataset host host
exits 0 "without that disk" meshvault restore-hosts "$HOST" --dataset host --target out --verify --delete
same "$(cd "out/$HOST/host$here/host/home" && echo */*)" "ann/thesis bob/ledger"
echo stray >host/home/ann/thesis
backup --dataset host host
exits 3 "" meshvault restore-hosts "$HOST" --dataset host --target out --delete
grep 'doubtful.*has replaced some' .out
