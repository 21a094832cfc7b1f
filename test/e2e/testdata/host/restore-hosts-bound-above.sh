# Needs: root
# A later job may have missed a disk behind a bind mount that lies above its source.
mkdir -p pool/data/app data etc opt
mount -t tmpfs none pool
mkdir -p pool/data/app
mount --bind pool/data data
echo text | tee etc/hosts opt/tool data/app/deleted >data/app/orders
for dataset in with without; do backup --dataset $dataset data/app etc; done
rm data/app/deleted
backup --dataset with data/app opt
umount data pool
mount --bind pool/data data
backup --dataset without data/app opt
exits 0 "a disk that it did not see" meshvault restore-hosts "$HOST" --target out --verify --delete
same "$(ls "out/$HOST/with$here/data/app")" orders
same "$(ls "out/$HOST/without$here/data/app" | xargs)" "deleted orders"
